# Run as root at each of two boots by scripts/platforms/debian. It follows docs/packages.md.
set -euo pipefail
trap 'echo "Failed at line $LINENO"; journalctl --no-pager -b -n 30' ERR

as_user() { runuser -u field -- env -C /home/field XDG_RUNTIME_DIR=/run/user/1000 "$@"; }
eventually() {
    for _ in {1..120}; do "$@" &>/dev/null && return || sleep 1; done
    "$@"
}
tablet_meets() { as_user meetsync --dir tablet meet 127.0.0.1; }
daemon() { as_user systemctl --user show --value --property MainPID meetsync; }

if ! id field &>/dev/null; then
    dpkg --install /test/meetsync.deb
    useradd --create-home --uid 1000 field
    loginctl enable-linger field
    eventually as_user systemctl --user is-active default.target

    as_user meetsync found >/dev/null
    invitation=$(as_user meetsync invite)
    request=$(as_user meetsync --dir tablet join "$invitation" --name tablet)
    as_user meetsync enroll "$request" --even-if-stale --yes >/dev/null
    as_user systemctl --user enable --now meetsync
    eventually tablet_meets
    tablet_meets
    # Only a running daemon can be fresh, so this is its answer.
    as_user meetsync check tablet

    killed=$(daemon)
    kill -KILL "$killed"
    has_restarted() { [[ $(daemon) != @(0|$killed) ]]; }
    eventually has_restarted
    eventually tablet_meets
    echo "The package is installed, and its service held meetings and came back after a crash."
else
    eventually tablet_meets
    as_user meetsync check tablet
    as_user systemctl --user disable --now meetsync
    [[ $(as_user systemctl --user show --value --property Result meetsync) == success ]]
    dpkg --purge meetsync
    [[ ! -e /usr/bin/meetsync && -d /home/field/.local/share/meetsync ]]
    echo "The service ran from boot with nobody logged in. Removing the package kept the device."
fi
