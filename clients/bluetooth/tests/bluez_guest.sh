#!/bin/bash
# The first process of the guest that tests/bluez.py boots: BlueZ, set up as docs/bluetooth.md says, and the daemon.
# Its virtio console is the Bluetooth controller. On its second serial port it runs each line as a command of meetsync.
export PATH=/usr/sbin:/usr/bin NO_COLOR=1
meetsync="/test/meetsync --dir /test/device"
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t tmpfs tmpfs /run
ip link set lo up
modprobe -a virtio_console hci_uart cmac ecdh_generic
printf '[General]\nPrivacy = device\nName = meetsync\nControllerMode = le\n' >/etc/bluetooth/main.conf
mkdir /run/dbus
dbus-daemon --system
/usr/libexec/bluetooth/bluetoothd --nodetach --plugin=gap 2>&1 | grep -v Ignoring &

stty -F /dev/ttyS1 raw -echo
exec 3<>/dev/ttyS1
while echo ready >&3 && read -r -u 3 command arguments; do
    case $command in
        plug) btattach -B /dev/hvc0 -P h4 & ;;
        serve) $meetsync --log debug serve $arguments & ;;
        *) $meetsync --json $command $arguments 2>/dev/null | tr -d '\n' >&3 ;;
    esac
done
