// The central's side: an L2CAP channel if it can be had, or else GATT.
package org.meetsync.bluetooth

import android.bluetooth.*
import android.content.Context
import java.io.IOException
import java.util.UUID
import java.util.concurrent.atomic.AtomicBoolean

private const val LARGEST_MTU = 517

/** `beaconPsm` is the channel that the peer's beacon names. */
internal fun dial(context: Context, peer: BluetoothDevice, beaconPsm: Int?, meet: (Link) -> Unit) {
    beaconPsm?.let { openChannel(peer, it) }?.let { return meet(it) }
    GattClient(context, peer).use { client ->
        client.discover()
        val channel = if (beaconPsm == null) client.readPsm()?.let { openChannel(peer, it) } else null
        meet(channel ?: client.openLink())
    }
}

private fun openChannel(peer: BluetoothDevice, psm: Int): Link? = untilClosed {
    val socket = peer.createInsecureL2capChannel(psm)
    untilClosed { socket.withDeadline(socket::connect) } ?: return null.also { socket.close() }
    L2capLink(socket)
}

private class GattClient(context: Context, peer: BluetoothDevice) : BluetoothGattCallback(), AutoCloseable {
    private val operations = Operations()
    @Volatile private var mtu = DEFAULT_MTU
    private val awaitsMtu = AtomicBoolean()
    @Volatile private var link: GattLink? = null
    private val gatt: BluetoothGatt = peer.connectGatt(context, false, this, BluetoothDevice.TRANSPORT_LE)
        ?: throw IOException("Bluetooth is off")

    fun discover() {
        operations.await(hasStarted = true)
        gatt.requestConnectionPriority(BluetoothGatt.CONNECTION_PRIORITY_HIGH)
        gatt.setPreferredPhy(BluetoothDevice.PHY_LE_2M_MASK, BluetoothDevice.PHY_LE_2M_MASK, 0)
        operations.await(gatt.discoverServices())
    }

    fun readPsm(): Int? {
        val psm = characteristic(PSM)
        operations.await(gatt.readCharacteristic(psm))
        return psm.getIntValue(BluetoothGattCharacteristic.FORMAT_UINT16, 0)?.takeIf { it != 0 }
    }

    fun openLink(): Link {
        awaitsMtu.set(true)
        operations.await(gatt.requestMtu(LARGEST_MTU))
        val toDialer = characteristic(TO_DIALER)
        val subscription = toDialer.getDescriptor(SUBSCRIPTION) ?: throw IOException("the peer does not notify")
        subscription.value = BluetoothGattDescriptor.ENABLE_NOTIFICATION_VALUE
        operations.await(gatt.setCharacteristicNotification(toDialer, true) && gatt.writeDescriptor(subscription))

        val toListener = characteristic(TO_LISTENER)
        toListener.writeType = BluetoothGattCharacteristic.WRITE_TYPE_NO_RESPONSE
        fun send(packet: ByteArray) = operations.await(toListener.setValue(packet) && gatt.writeCharacteristic(toListener))
        return GattLink(mtu, ::send, gatt::disconnect).also { link = it }
    }

    override fun close() = gatt.close()

    private fun characteristic(uuid: UUID) =
        gatt.getService(SERVICE)?.getCharacteristic(uuid) ?: throw IOException("the peer lacks $uuid")

    override fun onConnectionStateChange(gatt: BluetoothGatt, status: Int, state: Int) {
        if (state == BluetoothProfile.STATE_CONNECTED) return operations.ended(status)
        operations.ended(BluetoothGatt.GATT_FAILURE)
        link?.close()
    }

    override fun onMtuChanged(gatt: BluetoothGatt, mtu: Int, status: Int) {
        if (status == BluetoothGatt.GATT_SUCCESS) this.mtu = mtu
        // Android also calls this unasked, on a link whose MTU is already set. A refusal only means small packets.
        if (awaitsMtu.getAndSet(false)) operations.ended(BluetoothGatt.GATT_SUCCESS)
    }

    override fun onCharacteristicChanged(gatt: BluetoothGatt, changed: BluetoothGattCharacteristic) {
        link?.onPacket(changed.value)
    }

    override fun onServicesDiscovered(gatt: BluetoothGatt, status: Int) = operations.ended(status)

    override fun onCharacteristicRead(gatt: BluetoothGatt, read: BluetoothGattCharacteristic, status: Int) = operations.ended(status)

    override fun onCharacteristicWrite(gatt: BluetoothGatt, written: BluetoothGattCharacteristic, status: Int) = operations.ended(status)

    override fun onDescriptorWrite(gatt: BluetoothGatt, written: BluetoothGattDescriptor, status: Int) = operations.ended(status)
}
