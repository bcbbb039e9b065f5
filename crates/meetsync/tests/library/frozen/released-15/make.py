"""Writes this fixture with the program of commit 077a285c: `python3 make.py PROGRAM FOLDER`. It is never to be run again."""

import gzip
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

PROGRAM, OUT, HOME = sys.argv[1], Path(sys.argv[2]), Path(tempfile.mkdtemp())


def run(device: str, *words: str) -> Any:
    return json.loads(subprocess.check_output([PROGRAM, "--dir", HOME / device, "--json", *words], input=b""))


def enroll(sponsor: str, name: str, *terms: str) -> str:
    joined = run(name, "join", run(sponsor, "invite")["invitation"], "--yes")
    run(name, "accept", run(sponsor, "enroll", joined["request"], "--yes", "--even-if-stale", *terms)["welcome"])
    return str(joined["key"])


run("root", "found")
admin = enroll("root", "admin", "--role", "admin")
honest = enroll("root", "honest")
tablets = [enroll("admin", f"tablet-{number}") for number in range(3)]
subkeys = [enroll("admin", f"subkey-{number}", "--role", "subkey") for number in range(5)]
for key in tablets + subkeys:
    run("admin", "revoke", key, "--yes")
run("admin", "export", str(HOME / "bundle"))
run("root", "import", str(HOME / "bundle"))
run("root", "revoke", admin, "--yes")
for folder, name in ("store", "store"), ("store.revocations", "second"):
    (OUT / name).mkdir(parents=True)
    for file in (HOME / "root" / folder).iterdir():
        # Most of these is zeros.
        if file.name.startswith("home-"):
            (OUT / name / f"{file.name}.gz").write_bytes(gzip.compress(file.read_bytes()))
        elif file.name != "reserve":
            (OUT / name / file.name).write_bytes(file.read_bytes())
(OUT / "credentials").write_bytes((HOME / "root/credentials").read_bytes())
(OUT / "keys.json").write_text(json.dumps({"trusted": [honest], "members": [admin, *tablets], "subkeys": subkeys}, indent=1) + "\n")
shutil.rmtree(HOME)
