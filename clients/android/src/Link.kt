// A meeting over any reliable byte stream. Nothing here needs Android.
package org.meetsync.bluetooth

import java.io.Closeable
import java.io.IOException
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.ScheduledThreadPoolExecutor
import java.util.concurrent.TimeUnit
import kotlin.concurrent.thread
import org.meetsync.Device
import org.meetsync.Meeting
import org.meetsync.Report
import org.meetsync.Schedule
import org.meetsync.Side

internal const val GIVE_UP_SECONDS = 30L
private const val LINGER_MILLIS = 1000L
private const val WRITE_BYTES = 2048u

/** Reading and writing block, and throw IOException once the link has gone. Closing it makes them do so. */
internal interface Link : Closeable {
    fun read(): ByteArray
    fun write(bytes: ByteArray)

    /** Tells the peer that the meeting is over, where closing the link would not. */
    fun end() {}
}

internal val timer = ScheduledThreadPoolExecutor(1) { task -> thread(start = false, isDaemon = true) { task.run() } }
    .apply { removeOnCancelPolicy = true }

private val underWay = ConcurrentHashMap<Meeting, Device>()

/** A try that a schedule has asked for. */
internal class Try(val schedule: Schedule, val address: String)

/** Holds one meeting, and closes the link. */
internal fun Device.meetOver(link: Link, side: Side, dialed: Try? = null): Report = link.use {
    val meeting = meet(side, WRITE_BYTES)
    dialed?.run { schedule.began(address, meeting) }
    val reader = thread {
        untilClosed { while (true) meeting.receive(link.read()) }
        meeting.linkClosed()
    }
    underWay[meeting] = this
    untilClosed {
        var peer: String? = null
        while (true) {
            val bytes = meeting.nextPacket() ?: break
            if (peer == null && dialed != null) {
                peer = meeting.progress().peer
                if (peer != null && !becomesOnlyMeeting(meeting, peer, dialed)) break
            }
            link.withDeadline { link.write(bytes) }
        }
        link.withDeadline { link.end() }
    }
    underWay.remove(meeting)
    // Closing at once could destroy what the system has yet to send.
    reader.join(LINGER_MILLIS)
    meeting.finish()
}

/** Two meetings with one peer would send the same facts. */
private fun Device.becomesOnlyMeeting(meeting: Meeting, peer: String, dialed: Try): Boolean {
    val others = underWay.filter { (other, device) -> device === this && other !== meeting && other.progress().peer == peer }.keys
    if (!others.all { dialed.schedule.replaces(dialed.address, it.progress()) }) return false
    others.forEach { it.finish() }
    return true
}

/** A peer that stops answering must not hold a thread for good. */
internal fun Closeable.withDeadline(wait: () -> Unit) {
    val deadline = timer.schedule(Runnable { close() }, GIVE_UP_SECONDS, TimeUnit.SECONDS)
    try {
        wait()
    } finally {
        deadline.cancel(false)
    }
}

/** A radio link that goes is no error. */
internal inline fun <T> untilClosed(work: () -> T): T? = try {
    work()
} catch (_: IOException) {
    null
}
