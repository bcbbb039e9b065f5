// The profile's packets and flow control over GATT. Nothing here needs Android.
package org.meetsync.bluetooth

import java.io.IOException
import java.util.concurrent.locks.ReentrantLock
import kotlin.concurrent.withLock

private const val WINDOW_BYTES = 8192
private const val CREDIT_UNIT_BYTES = 64
private const val MAX_OWED_BYTES = 2048
private const val END = 255.toByte()
internal const val DEFAULT_MTU = 23

/** `send` makes one write or notification, and waits until the system has taken it. */
internal class GattLink(mtu: Int, private val send: (ByteArray) -> Unit, private val disconnect: () -> Unit) : Link {
    private val maxDataBytes = minOf(mtu - 3, 512) - 1
    // Apart from `lock`, since the system's callbacks must not wait for a packet to be sent.
    private val sending = Any()
    private val lock = ReentrantLock()
    private val changed = lock.newCondition()
    private val arrived = ArrayDeque<ByteArray>()
    private var credit = WINDOW_BYTES
    private var peersCredit = WINDOW_BYTES
    private var owed = 0
    private var isClosed = false

    /** Takes a write or a notification from the peer. It never waits. */
    fun onPacket(packet: ByteArray) {
        if (packet.isEmpty()) return
        if (packet[0] == END) return close()
        val data = packet.copyOfRange(1, packet.size)
        val isBeyondCredit = lock.withLock {
            credit = minOf(WINDOW_BYTES, credit + packet[0].toUByte().toInt() * CREDIT_UNIT_BYTES)
            peersCredit -= data.size
            if (data.isNotEmpty() && peersCredit >= 0) arrived.addLast(data)
            changed.signalAll()
            peersCredit < 0
        }
        if (isBeyondCredit) close()
    }

    override fun read(): ByteArray {
        val data = lock.withLock {
            awaitUntil { arrived.isNotEmpty() }
            arrived.removeFirst().also { owed += it.size }
        }
        // What has arrived is worth reading even if the link has gone since.
        if (lock.withLock { owed >= MAX_OWED_BYTES && !isClosed }) untilClosed { sendPacket(ByteArray(0)) }
        return data
    }

    override fun write(bytes: ByteArray) {
        var sent = 0
        while (sent < bytes.size) {
            val size = lock.withLock {
                awaitUntil { credit > 0 && !isClosed }
                minOf(credit, maxDataBytes, bytes.size - sent).also { credit -= it }
            }
            sendPacket(bytes.copyOfRange(sent, sent + size))
            sent += size
        }
    }

    override fun end() {
        if (!lock.withLock { isClosed }) synchronized(sending) { send(byteArrayOf(END)) }
    }

    override fun close() {
        lock.withLock {
            if (isClosed) return
            isClosed = true
            changed.signalAll()
        }
        disconnect()
    }

    private fun sendPacket(data: ByteArray) = synchronized(sending) {
        val units = lock.withLock {
            (owed / CREDIT_UNIT_BYTES).also {
                owed -= it * CREDIT_UNIT_BYTES
                peersCredit += it * CREDIT_UNIT_BYTES
            }
        }
        try {
            send(byteArrayOf(units.toByte()) + data)
        } catch (lost: IOException) {
            close()
            throw lost
        }
    }

    private fun awaitUntil(isReady: () -> Boolean) {
        while (!isReady()) {
            if (isClosed) throw IOException("the link is closed")
            changed.await()
        }
    }
}
