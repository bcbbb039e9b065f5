<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="org.meetsync">
    <!-- Android 10: the first with L2CAP channels. -->
    <uses-sdk android:minSdkVersion="29" />
    <!-- A restored backup forgets the revocations since. See "What the app keeps" in docs/bindings.md. -->
    <application android:allowBackup="false" />
</manifest>
