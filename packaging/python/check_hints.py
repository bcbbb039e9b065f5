"""Never run. mypy must agree with each type asserted here, and object to each line that tells it not to."""

from typing import assert_type

from meetsync import Device, Event, MeetsyncError, Signer, Staleness


def check(device: Device, event: Event, signer: Signer) -> None:
    try:
        assert_type(device.is_trusted(device.key()), bool)
    except MeetsyncError.Stale as stale:
        assert_type(stale.why, Staleness)
    except MeetsyncError as error:
        assert_type(error.reason, str)
    if isinstance(event, Event.KEY_REVOKED):
        assert_type(event.key, str)
    else:
        print(event.key)  # type: ignore[attr-defined]
    device.is_trusted(b"a key is a string")  # type: ignore[arg-type]
    Device.found("folder", signer, settings="no settings")  # type: ignore[arg-type]
