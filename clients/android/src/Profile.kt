// What the dialer and the listener share. docs/bluetooth.md defines the UUIDs.
package org.meetsync.bluetooth

import android.bluetooth.BluetoothGatt
import android.bluetooth.BluetoothSocket
import java.io.EOFException
import java.io.IOException
import java.util.UUID
import java.util.concurrent.LinkedBlockingQueue
import java.util.concurrent.TimeUnit

internal val SERVICE: UUID = UUID.fromString("1e193350-0fab-421b-9012-aecdd70b9241")
internal val PSM: UUID = UUID.fromString("1e193351-0fab-421b-9012-aecdd70b9241")
internal val TO_LISTENER: UUID = UUID.fromString("1e193352-0fab-421b-9012-aecdd70b9241")
internal val TO_DIALER: UUID = UUID.fromString("1e193353-0fab-421b-9012-aecdd70b9241")
/** Bluetooth's own descriptor for subscribing to notifications. */
internal val SUBSCRIPTION: UUID = UUID.fromString("00002902-0000-1000-8000-00805f9b34fb")

internal class L2capLink(private val socket: BluetoothSocket) : Link {
    private val buffer = ByteArray(8192)

    override fun read(): ByteArray {
        val size = socket.inputStream.read(buffer)
        if (size < 0) throw EOFException()
        return buffer.copyOf(size)
    }

    override fun write(bytes: ByteArray) = socket.outputStream.write(bytes)

    override fun close() = socket.close()
}

/** Android allows one GATT operation at a time, and ends each with a callback. This waits for it. */
internal class Operations {
    private val statuses = LinkedBlockingQueue<Int>()

    fun ended(status: Int) = statuses.put(status)

    fun await(hasStarted: Boolean) {
        val status = if (hasStarted) statuses.poll(GIVE_UP_SECONDS, TimeUnit.SECONDS) else null
        if (status != BluetoothGatt.GATT_SUCCESS) throw IOException("a GATT operation failed, with the status $status")
    }
}
