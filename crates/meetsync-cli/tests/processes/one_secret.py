"""What every story about a device's keys must end with: one secret, a way on, and no trusted key unseen."""

from support import Device


def ask(device: Device, sponsor: Device) -> str:
    """The request of a person who has agreed to all that `join` has shown."""
    request: str = device.ok("join", sponsor.ok("invite")["invitation"], "--yes", "--give-up-key")["request"]
    return request


def secrets(device: Device) -> list[str]:
    return sorted(file.name for file in device.dir.iterdir() if file.is_file() and b"PRIVATE KEY" in file.read_bytes())


def replaced(admin: Device) -> set[str]:
    """The earlier keys that her `status` offers to revoke."""
    return {old["key"] for old in admin.ok("status")["replaced_keys"]["keys"]}


def put_aside(device: Device, key: str, secret: bytes) -> None:
    """As release 0.1.0 did with a secret that it replaced."""
    file = device.dir / f"retired-{key}.key"
    file.touch(0o600)
    file.write_bytes(secret.split(b"# ")[0])


def assert_it_can_go_on(device: Device, root: Device, *earlier: str) -> None:
    """The root enrolls its next key. Whoever revokes that is told of each `earlier` one that is still trusted."""
    test, standings = device.test, [root.standing(key) for key in earlier]
    test.assertEqual(secrets(device), ["secret.key"])
    options = "--role", "device", "--even-if-stale", "--even-if-revoked", "--yes"
    root.ok("enroll", ask(device, root), *options)
    for _ in range(2):
        device.meet(root)
    test.assertEqual((device.standing(device.key), secrets(device)), ("trusted", ["secret.key"]))
    test.assertEqual([root.standing(key) for key in earlier], standings, "a key has ended unasked")
    paper = root.ok("revoke", device.key, "--for-later", "--yes")
    trusted = {key for key, standing in zip(earlier, standings, strict=True) if standing == "trusted"} - {device.key}
    test.assertEqual(trusted - {*paper["earlier_keys"], *paper["later_keys"]["keys"]}, set(), "it is trusted and was not named")
