"""An export that succeeds must not leave the store's disk in its reserve, where the device takes no roster."""

import os
import subprocess
import unittest

from support import GIVE_UP_SECONDS, PROGRAM, ProcessTest

# That leaves 1 MiB above the reserve.
ON_A_SMALL_DISK = """
program=$1 file=$2; shift 2
mkdir small; mount -t tmpfs -o size=80m none small
if [ -n "${ON_OVERLAY:-}" ]; then
    mkdir lower small/upper small/work
    mount -t overlay -o lowerdir=$PWD/lower,upperdir=$PWD/small/upper,workdir=$PWD/small/work none small
fi
root() { "$program" --dir small/root "$@"; }
sign() { root roster sign "$@" --even-if-stale --yes; }
root found
echo "disk_ballast_bytes = 0" >> small/root/config.toml; rm -f small/root/store/ballast-*
for team in $(seq 30); do sign "large/$team" "$@"; done
cat /dev/zero > small/filler || truncate -s -17M small/filler
sign before/export "$1"
root export "$file" || true
sign after/export "$1" && echo "it signs" || echo "it signs no more"
"""


class ExportIntoTheReserve(ProcessTest):
    def assert_it_signs_after_an_export_to(self, file, *variables):
        keys = [f"{number:064x}" for number in range(1, 1001)]
        program = os.path.abspath(PROGRAM)
        command = ["env", *variables, "unshare", "-rm", "sh", "-ec", ON_A_SMALL_DISK, "sh", program, file, *keys]
        done = subprocess.run(command, cwd=self.home, capture_output=True, text=True, timeout=GIVE_UP_SECONDS, check=False)
        self.assertEqual(done.returncode, 0, done.stderr[-500:])
        self.assertEqual(done.stdout.splitlines()[-1], "it signs")

    def test_on_the_stores_disk(self):
        self.assert_it_signs_after_an_export_to("small/facts")

    def test_on_an_overlay_whose_files_and_folders_have_different_device_numbers(self):
        self.assert_it_signs_after_an_export_to("small/facts", "ON_OVERLAY=1")

    def test_control_on_another_disk(self):
        self.assert_it_signs_after_an_export_to("facts")


if __name__ == "__main__":
    unittest.main()
