"""Faults of the disk that strike a real process at one of its syncs. `syncs.c` reads these variables:

- FAULT_AT: after so many syncs, the process is killed.
- FILLER: instead, this file then takes all the room of its disk, and again at each later sync.
- DURABLE: each sync copies its file, or lists its folder, into this folder, under its inode's number.
- IGNORED: but for the paths that contain this.
"""

import contextlib
import os
import shutil
import stat
import subprocess
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

# A name, with its inode and its mode.
Entries = dict[str, tuple[int, int]]


@contextlib.contextmanager
def preloaded(scratch: Path, **variables: object) -> Iterator[None]:
    """For the processes that start within it."""
    shim = scratch / "syncs.so"
    if not shim.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_suffix(".c")], check=True)
    with mock.patch.dict(os.environ, {name: str(value) for name, value in variables.items()}, LD_PRELOAD=str(shim)):
        yield


@contextlib.contextmanager
def power_cut(disk: Path, keeps_names: bool = False, **variables: object) -> Iterator[None]:
    """One process may run within it, and must have ended. The folder `disk` then loses every byte that this has not
    synced, and unless it `keeps_names`, every such change of a name."""
    durable = disk.with_name("durable")
    durable.mkdir()
    with contextlib.ExitStack() as handles:
        record(disk, durable, handles)
        with preloaded(disk.parent, DURABLE=durable, **variables):
            yield
        roll_back(disk, disk.stat().st_ino, durable, keeps_names)
    shutil.rmtree(durable)


def entries_of(folder: Path) -> Entries:
    return {path.name: (path.lstat().st_ino, path.lstat().st_mode) for path in folder.iterdir()}


def record(folder: Path, durable: Path, handles: contextlib.ExitStack) -> None:
    """As if all of it had been synced."""
    entries = entries_of(folder)
    lines = (f"{inode} {mode} {name}\n" for name, (inode, mode) in entries.items())
    (durable / str(folder.stat().st_ino)).write_text("".join(lines))
    for name, (inode, mode) in entries.items():
        handles.callback(os.close, os.open(folder / name, os.O_PATH))
        if stat.S_ISDIR(mode):
            record(folder / name, durable, handles)
        elif stat.S_ISREG(mode):
            shutil.copyfile(folder / name, durable / str(inode))
        # It must come back as the very same file, or its folder passes for a restored one.
        if name == "seal":
            os.link(folder / name, durable / f"{inode}.same")


def roll_back(folder: Path, folder_inode: int, durable: Path, keeps_names: bool) -> None:
    def synced(inode: int) -> bytes:
        copy = durable / str(inode)
        return copy.read_bytes() if copy.exists() else b""

    now = entries_of(folder)
    lines = (line.split(" ", 2) for line in synced(folder_inode).decode().splitlines())
    then = now if keeps_names else {name: (int(inode), int(mode)) for inode, mode, name in lines}
    for name, (_, mode) in now.items() - then.items():
        (shutil.rmtree if stat.S_ISDIR(mode) else os.unlink)(folder / name)
    for name, (inode, mode) in then.items():
        path, same = folder / name, durable / f"{inode}.same"
        if stat.S_ISDIR(mode):
            path.mkdir(stat.S_IMODE(mode), exist_ok=True)
            roll_back(path, inode, durable, keeps_names)
        elif stat.S_ISREG(mode):
            if not path.exists():
                os.link(same, path) if same.exists() else path.touch(stat.S_IMODE(mode))
            if path.read_bytes() != (content := synced(inode)):
                path.write_bytes(content)
