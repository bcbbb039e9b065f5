"""What can happen to a stopped device's folder.

The power may go at any point here too, so a folder is built aside, synced, and only then renamed into place.
"""
import contextlib
import os
import random
import shutil
import time
from pathlib import Path


def sync(path):
    file = os.open(path, os.O_RDONLY)
    try:
        os.fsync(file)
    finally:
        os.close(file)


def remove(folder):
    aside = folder.with_name(folder.name + ".old")
    shutil.rmtree(aside, ignore_errors=True)
    if folder.exists():
        folder.rename(aside)
        sync(folder.parent)
        shutil.rmtree(aside)


def copy_with_hole(source, target):
    """The zeros at its end take no room. A backup's would be 20 MB, and a few of those would keep a small disk full for good."""
    content = Path(source).read_bytes()
    with open(target, "wb") as file:
        file.write(content.rstrip(b"\0"))
        file.truncate(len(content))
    shutil.copymode(source, target)


def copy(source, folder, config=None, is_backup=False):
    aside = folder.with_name(folder.name + ".new")
    shutil.rmtree(aside, ignore_errors=True)
    shutil.copytree(source, aside, ignore=shutil.ignore_patterns("api.sock", "ballast*"), copy_function=copy_with_hole if is_backup else shutil.copy)  # files that keep their times would show a kit to be a copy
    if config:
        (aside / "config.toml").write_text(config)
    for path in [*aside.rglob("*"), aside]:
        path.chmod(0o700 if path.is_dir() else 0o600)
        sync(path)
    remove(folder)
    aside.rename(folder)
    sync(folder.parent)


def fill(path, left_bytes, seconds):
    """Holds all but `left_bytes` of the file system for a while, and goes on taking whatever is freed meanwhile."""
    def room():
        """When nothing is to be left, the blocks that a file system keeps for root are taken too."""
        space = os.statvfs(path.parent)
        return (space.f_bavail if left_bytes else space.f_bfree) * space.f_frsize - left_bytes

    end = time.monotonic() + seconds
    try:
        with open(path, "wb", buffering=0) as file:
            while time.monotonic() < end:
                step = room()
                while step >= 4096:
                    # By halves: a request for all the room can fill the disk, fail, and give it all back before anyone looks.
                    with contextlib.suppress(OSError):
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, max(4096, step // 2))
                    step = min(step // 2, room())
                time.sleep(0.005)
    finally:
        path.unlink(missing_ok=True)


def used_bytes(path):
    """Without the zeros of room that is allocated ahead, where damage would harm nothing."""
    return max(1, len(path.read_bytes().rstrip(b"\0")))


def pick_file(store):
    """Half the time by what they hold, or the facts themselves would seldom be hit. A fifth of the time it is the home."""
    files = [path for path in store.rglob("*") if path.is_file() and path.stat().st_size and not path.name.startswith("ballast")]
    if random.random() < 0.2:
        files = [path for path in files if path.name.startswith("home-") and path.name != "home-made"] or files
    weights = list(map(used_bytes, files)) if random.random() < 0.5 else None
    return random.choices(files, weights)[0] if files else None


def pick_offset(path):
    """Anywhere, or in what it holds, or in the last of that, or in the first, where a file has its label."""
    used = used_bytes(path)
    anywhere, within, near = random.randrange(path.stat().st_size), random.randrange(used), min(used, random.randint(1, 300))
    return random.choices([anywhere, within, used - near, random.randrange(min(used, 40))], [1, 3, 4, 1])[0]


def damage(path, kind, offset):
    if kind == "delete":
        path.unlink()
        return sync(path.parent)
    with open(path, "r+b") as file:
        if kind == "truncate":
            file.truncate(offset)
        else:
            byte = os.pread(file.fileno(), 1, offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1 << random.randrange(8)]), offset)
        os.fsync(file.fileno())
