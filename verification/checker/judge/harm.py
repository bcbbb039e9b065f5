"""Which of a device's two folders the recorder has harmed. Only harm to both, with no time and room to mend between, is limit C."""
from typing import Any

from .history import FULL_DISK_BYTES, Run

BOTH = frozenset({"store", "other"})


def harmed_by(event: dict[str, Any]) -> frozenset[str]:
    """One flipped bit in the store may cost nothing, so it is no harm."""
    kind = event.get("kind")
    if kind == "new disk" or kind == "restore" and not event.get("store_only"):
        return BOTH
    if kind in ("wipe", "restore", "truncate", "delete"):
        return frozenset({"store"})
    return frozenset({"other"} if kind == "second copy" else ())


def has_had_room(run: Run) -> bool:
    return all(call.free >= FULL_DISK_BYTES for call in run.all_calls)


def has_had_time_and_room(run: Run) -> bool:
    return any(not call.body["maintaining"] for call in run.statuses()) and not run.on_damage and has_had_room(run)
