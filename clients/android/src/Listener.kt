// The peripheral's side: it takes callers over L2CAP and over GATT.
package org.meetsync.bluetooth

import android.bluetooth.*
import android.bluetooth.BluetoothGattCharacteristic.*
import android.content.Context
import java.io.IOException
import java.util.concurrent.ConcurrentHashMap
import kotlin.concurrent.thread

/** `onConnection` is called when any peer connects, even one that never speaks. Neither it nor `onCaller` may wait. */
internal class Listener(
    context: Context,
    manager: BluetoothManager,
    private val onConnection: () -> Unit,
    private val onCaller: (Link) -> Unit,
) : BluetoothGattServerCallback(), AutoCloseable {

    private class Caller(val link: GattLink, val notifications: Operations)

    private val callers = ConcurrentHashMap<BluetoothDevice, Caller>()
    private val mtus = ConcurrentHashMap<BluetoothDevice, Int>()
    private val toDialer = BluetoothGattCharacteristic(TO_DIALER, PROPERTY_NOTIFY, 0)
    private val server = manager.openGattServer(context, this) ?: throw IOException("Bluetooth is off")
    // Some phones have no channels.
    private val channels = untilClosed { manager.adapter.listenUsingInsecureL2capChannel() }
    @Volatile private var isClosed = false
    val psm: Int? = channels?.psm

    init {
        toDialer.addDescriptor(BluetoothGattDescriptor(SUBSCRIPTION, BluetoothGattDescriptor.PERMISSION_WRITE))
        server.addService(BluetoothGattService(SERVICE, BluetoothGattService.SERVICE_TYPE_PRIMARY).apply {
            addCharacteristic(BluetoothGattCharacteristic(PSM, PROPERTY_READ, PERMISSION_READ))
            addCharacteristic(BluetoothGattCharacteristic(TO_LISTENER, PROPERTY_WRITE_NO_RESPONSE, PERMISSION_WRITE))
            addCharacteristic(toDialer)
        })
        if (channels != null) thread { takeCalls(channels) }
    }

    /** One caller who fails must not end it. Nothing tells that from a socket that has gone, so it pauses. */
    private fun takeCalls(channels: BluetoothServerSocket) {
        while (!isClosed) untilClosed { onCaller(L2capLink(channels.accept().also { onConnection() })) } ?: Thread.sleep(1000)
    }

    override fun close() {
        isClosed = true
        channels?.close()
        callers.values.forEach { it.link.close() }
        server.close()
    }

    private fun admit(peer: BluetoothDevice) {
        val notifications = Operations()
        // All callers share the characteristic, and so its value.
        fun notify(packet: ByteArray) =
            synchronized(toDialer) { toDialer.setValue(packet) && server.notifyCharacteristicChanged(peer, toDialer, false) }
        fun disconnect() {
            callers.remove(peer)
            notifications.ended(BluetoothGatt.GATT_FAILURE)
            server.cancelConnection(peer)
        }
        val link = GattLink(mtus[peer] ?: DEFAULT_MTU, { notifications.await(notify(it)) }, ::disconnect)
        callers[peer] = Caller(link, notifications)
        onCaller(link)
    }

    override fun onCharacteristicWriteRequest(
        peer: BluetoothDevice, request: Int, written: BluetoothGattCharacteristic,
        isPrepared: Boolean, needsResponse: Boolean, offset: Int, packet: ByteArray,
    ) {
        if (needsResponse) return answer(peer, request, BluetoothGatt.GATT_REQUEST_NOT_SUPPORTED)
        // A packet without data is credit, left over from a meeting that has ended.
        if (packet.size > 1 && !callers.containsKey(peer)) admit(peer)
        callers[peer]?.link?.onPacket(packet)
    }

    override fun onCharacteristicReadRequest(peer: BluetoothDevice, request: Int, offset: Int, read: BluetoothGattCharacteristic) {
        val value = psm ?: 0
        answer(peer, request, BluetoothGatt.GATT_SUCCESS, byteArrayOf(value.toByte(), (value shr 8).toByte()))
    }

    override fun onDescriptorWriteRequest(
        peer: BluetoothDevice, request: Int, written: BluetoothGattDescriptor,
        isPrepared: Boolean, needsResponse: Boolean, offset: Int, value: ByteArray,
    ) {
        if (needsResponse) answer(peer, request, BluetoothGatt.GATT_SUCCESS)
    }

    override fun onNotificationSent(peer: BluetoothDevice, status: Int) {
        callers[peer]?.notifications?.ended(status)
    }

    override fun onMtuChanged(peer: BluetoothDevice, mtu: Int) {
        mtus[peer] = mtu
    }

    override fun onConnectionStateChange(peer: BluetoothDevice, status: Int, state: Int) {
        if (state == BluetoothProfile.STATE_CONNECTED) onConnection()
        if (state != BluetoothProfile.STATE_DISCONNECTED) return
        mtus.remove(peer)
        callers[peer]?.link?.close()
    }

    private fun answer(peer: BluetoothDevice, request: Int, status: Int, value: ByteArray? = null) {
        server.sendResponse(peer, request, status, 0, value)
    }
}
