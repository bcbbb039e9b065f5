"""What can happen to a stopped device's folder.

The power may go at any point here too, so a folder is built aside, synced, and only then renamed into place.
"""
import contextlib
import os
import random
import shutil
import time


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


def copy(source, folder, config=None):
    aside = folder.with_name(folder.name + ".new")
    shutil.rmtree(aside, ignore_errors=True)
    shutil.copytree(source, aside, ignore=shutil.ignore_patterns("api.sock"), copy_function=shutil.copy)  # files that keep their times would show a kit to be a copy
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


def pick_file(store):
    """Half the time by size, or the facts themselves would seldom be hit."""
    files = [path for path in store.rglob("*") if path.is_file() and path.stat().st_size]
    weights = [path.stat().st_size for path in files] if random.random() < 0.5 else None
    return random.choices(files, weights)[0] if files else None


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
