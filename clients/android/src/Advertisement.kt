// Keeps an advertisement on the air for its life, and no longer. Nothing here needs Android.
package org.meetsync.bluetooth

/** The profile's 300 seconds, in Android's units. The radio counts them also while the schedule's thread sleeps. */
internal const val LONGEST_ADVERTISEMENT = 30_000
private const val UNIT_MILLIS = 10

/**
 * A call stops an advertising set, and Android does not start one again that has a duration. `millis` must go on
 * while the phone sleeps, and `enable` starts the set for so many units.
 */
internal class Advertisement(private val millis: () -> Long, private val enable: (Int) -> Unit) {
    private val started = millis()

    /** Returns false if its life is over. It must then stay off, and to Android a duration of 0 means for ever. */
    fun resume(): Boolean {
        val left = LONGEST_ADVERTISEMENT - (millis() - started) / UNIT_MILLIS
        if (left > 0) enable(left.toInt())
        return left > 0
    }
}
