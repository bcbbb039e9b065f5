package org.meetsync.android

import android.app.ActivityManager
import android.app.Application
import android.content.Context
import org.meetsync.ProcessMemory

/**
 * Lets a killed app go on answering, on Android 11 and later. Pass it to `useProcessMemory` before a device is opened.
 *
 * It keeps the library's mark in the process state summary, which Android puts into the record of this process's death.
 * So the app must not set that summary itself. The calls are made by reflection, so that this compiles for Android 10.
 * There they throw, and the library then does without the memory.
 */
class ExitRecordMemory(context: Context) : ProcessMemory {
    private val activities = context.getSystemService(Context.ACTIVITY_SERVICE) as ActivityManager
    private val packageName: String = context.packageName

    /** Only the latest record counts. An earlier process may have left a mark that a later one has outdated. */
    override fun left(): ByteArray? {
        val int = Int::class.javaPrimitiveType
        val query = ActivityManager::class.java.getMethod("getHistoricalProcessExitReasons", String::class.java, int, int)
        val newestFirst = query.invoke(activities, packageName, ANY_PROCESS, NO_LIMIT) as List<*>
        val latest = newestFirst.filterNotNull().firstOrNull { it.call("getProcessName") == Application.getProcessName() }
        return latest?.call("getProcessStateSummary") as ByteArray?
    }

    override fun write(bytes: ByteArray) {
        ActivityManager::class.java.getMethod("setProcessStateSummary", ByteArray::class.java).invoke(activities, bytes)
    }

    private fun Any.call(getter: String): Any? = javaClass.getMethod(getter).invoke(this)

    private companion object {
        const val ANY_PROCESS = 0
        const val NO_LIMIT = 0
    }
}
