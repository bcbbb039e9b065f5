package org.meetsync.bluetooth

import android.bluetooth.BluetoothDevice
import android.bluetooth.BluetoothManager
import android.bluetooth.le.*
import android.content.Context
import android.os.ParcelUuid
import android.os.SystemClock
import android.util.Log
import android.util.LruCache
import java.util.Base64
import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
import org.meetsync.Device
import org.meetsync.Report
import org.meetsync.Side
import org.meetsync.TransportTask

private const val TAG = "meetsync"
private const val MAX_CALLERS = 8
private const val MAX_NEIGHBOURS = 256
private const val BEACON_NAME_LENGTH = 18
/** Android demotes a scan that goes on for long. */
private const val RESCAN_MINUTES = 4L

/**
 * Finds neighbours over Bluetooth LE and meets them, until it is closed. Make it while Bluetooth is on, and make
 * a new one if Bluetooth has been off. `onMeeting` is called on the meeting's thread.
 */
class BluetoothTransport(
    private val context: Context,
    private val device: Device,
    private val onMeeting: (Report) -> Unit = {},
) : AutoCloseable {
    private val manager = checkNotNull(context.getSystemService(BluetoothManager::class.java))
    private val schedule = device.schedule()
    private val places = Semaphore(MAX_CALLERS)
    @Volatile private var advertisement: Advertisement? = null
    private val listener: Listener = Listener(context, manager, ::resumeAdvertising, ::meetCaller)
    // Only the scan's own object knows that an address is a private one.
    private val neighbours = LruCache<String, BluetoothDevice>(MAX_NEIGHBOURS)
    @Volatile private var advertising: AdvertisingSetCallback? = null

    private val scan = object : ScanCallback() {
        override fun onScanResult(type: Int, result: ScanResult) {
            neighbours.put(result.device.address, result.device)
            schedule.heard(result.device.address, result.scanRecord?.beacon())
        }

        override fun onScanFailed(error: Int) {
            Log.w(TAG, "cannot scan: error $error")
        }
    }

    init {
        schedule.advertise(listener.psm?.toUByte())
        thread(name = TAG, block = ::followSchedule)
    }

    /** Meetings that are under way end by themselves. */
    override fun close() = schedule.stop()

    private fun followSchedule() = logFailure {
        val rescans = timer.scheduleWithFixedDelay({ logFailure(::startScan) }, 0, RESCAN_MINUTES, TimeUnit.MINUTES)
        try {
            while (true) {
                when (val task = schedule.nextTask() ?: break) {
                    is TransportTask.Dial -> thread { meetNeighbour(task.address, task.psm?.toInt()) }
                    is TransportTask.Advertise -> advertise(task.beacon)
                }
            }
        } finally {
            rescans.cancel(false)
            // On the timer's thread, so that it comes after a start that is under way.
            timer.execute { logFailure(::stopScan) }
            listener.close()
            stopAdvertising()
        }
    }

    private fun meetNeighbour(address: String, psm: Int?) {
        var report: Report? = null
        logFailure { neighbours[address]?.let { peer -> dial(context, peer, psm) { report = meet(it, Side.DIALER, Try(schedule, address)) } } }
        schedule.ended(address, report)
    }

    private fun meetCaller(link: Link) {
        if (!places.tryAcquire()) return link.close()
        thread {
            logFailure { meet(link, Side.LISTENER) }
            places.release()
        }
    }

    // Without a peer it was no meeting: any stranger can connect.
    private fun meet(link: Link, side: Side, dialed: Try? = null) =
        device.meetOver(link, side, dialed).also { if (it.peer != null) onMeeting(it) }

    private fun startScan() {
        stopScan()
        val filter = ScanFilter.Builder().setServiceUuid(ParcelUuid(SERVICE)).build()
        val settings = ScanSettings.Builder().setScanMode(ScanSettings.SCAN_MODE_BALANCED).build()
        manager.adapter.bluetoothLeScanner?.startScan(listOf(filter), settings, scan)
    }

    private fun stopScan() {
        manager.adapter.bluetoothLeScanner?.stopScan(scan)
    }

    /** A new advertising set has a new address, so the address and the beacon change together. */
    private fun advertise(beacon: ByteArray?) {
        stopAdvertising()
        val parameters = AdvertisingSetParameters.Builder().setLegacyMode(true).setConnectable(true).setScannable(true).build()
        val data = AdvertiseData.Builder().addServiceUuid(ParcelUuid(SERVICE)).build()
        val response = beacon?.let { AdvertiseData.Builder().addServiceData(ParcelUuid(SERVICE), it).build() }
        advertising = object : AdvertisingSetCallback() {
            override fun onAdvertisingSetStarted(set: AdvertisingSet?, power: Int, status: Int) {
                if (status != ADVERTISE_SUCCESS) Log.w(TAG, "cannot advertise: error $status")
                if (set == null || advertising !== this) return
                advertisement = Advertisement(SystemClock::elapsedRealtime) { set.enableAdvertising(true, it, 0) }
            }

            override fun onAdvertisingEnabled(set: AdvertisingSet?, isOn: Boolean, status: Int) {
                if (!isOn) logFailure { schedule.advertise(listener.psm?.toUByte()) }
            }
        }
        manager.adapter.bluetoothLeAdvertiser?.startAdvertisingSet(parameters, data, response, null, null, LONGEST_ADVERTISEMENT, 0, advertising)
    }

    private fun resumeAdvertising(): Unit = logFailure {
        if (advertisement?.resume() == false) schedule.advertise(listener.psm?.toUByte())
    }

    private fun stopAdvertising() {
        advertisement = null
        advertising?.let { manager.adapter.bluetoothLeAdvertiser?.stopAdvertisingSet(it) }
    }
}

private fun ScanRecord.beacon(): ByteArray? = getServiceData(ParcelUuid(SERVICE))
    ?: deviceName?.takeIf { it.length == BEACON_NAME_LENGTH }?.let { runCatching { Base64.getUrlDecoder().decode(it) }.getOrNull() }

/** On Android, an exception that ends a thread ends the app. */
private fun logFailure(work: () -> Unit) {
    try {
        work()
    } catch (failure: Exception) {
        Log.w(TAG, failure)
    }
}
