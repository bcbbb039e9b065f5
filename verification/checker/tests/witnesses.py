"""A second history by hand, of meetings that are cut short: what travels, and what may then be answered.

    R ─┬─ A ─┬─ C           a, b, d, r, t and u are running
       │     └─ T ── U
       └─ B ─── D
"""
from .story import COMPLETE, CUT, JUST_STARTED, KIT, NOT_AGREED, NOT_CAUGHT_UP, Script, enrollment, notice, results, revocation, stale, view

UNCONFIRMED = stale("unconfirmed", branch="A")
TRUSTED, UNTRUSTED, REFUSED = {"answer": "trusted"}, {"answer": "untrusted"}, {"outcome": "refused"}
FIRST = "ea", "eb", "ec", "ed", "et", "eu"


def roster(id, author, team, version, *members):
    return view(id, author, "e" + author.lower(), kind="roster", team=team, version=version, members=list(members))


def partial(*keys):
    return {"outcome": "partial", "unsettled": list(keys)}


class Witnesses(Script):
    DEVICES = "abdrtu"
    KIT = [
        *KIT, enrollment("ed", "B", "eb", "D", "device"), enrollment("et", "A", "ea", "T", "admin"), enrollment("eu", "T", "et", "U", "device"),
        enrollment("ex", "R", "charter", "X", "admin"), enrollment("es", "T", "et", "S", "device"),
        roster("r1", "A", "t", 1, "D"), roster("r2", "A", "t", 2), roster("junk", "T", "j", 1), roster("more junk", "T", "j", 2),
        revocation("rc", "A", "C"), revocation("rt", "T", "T"), revocation("rt3", "T", "T"),
        revocation("ru", "T", "U"), notice("nu", "T", "ru"), revocation("rs", "T", "S"),
        enrollment("ev", "T", "et", "V", "device"), revocation("rv", "T", "V"),
    ]

    def chapters(self):
        return self.cut_short, self.partial, self.fallen_witness, self.dead_subtree, self.cut_off_peers, self.replays, self.wipe

    def hand_in(self, device, *ids):
        for id in ids:
            self.call(device, "facts", results(id, "stored"), facts=[f"#{id}"])
        self.follow(device, *ids)

    def ask(self, device, op, reply, label, **args):
        self.call(device, op, reply, label, **args)
        self.follow(device)

    def cut_short(self):
        """Nothing crosses, so b may answer only what a knew no more about."""
        for device in self.DEVICES:
            self.start(device, *FIRST)
            self.link(device)
        self.hand_in("b", "r1")
        self.hand_in("a", "r1", "r2", "rc")
        self.call("b", "meetings", CUT, address="a")
        self.time += 5
        self.ask("b", "trusted", {**TRUSTED, "witness": "A", "age_seconds": 5}, "an agreed key", key="D")
        self.ask("b", "roster", {"roster": None, "conflicts": []}, None, team="other")
        self.ask("b", "trusted", NOT_AGREED, "a key revoked there", key="C")
        self.ask("b", "roster", NOT_AGREED, "an old roster", team="t")
        self.ask("b", "allowed", NOT_AGREED, "a dropped member", key="D", team="t")
        self.ask("b", "allowed", NOT_AGREED, "no member", key="B", team="t")
        self.ask("b", "trusted", NOT_AGREED, "a stranger", key="Z")
        self.time += 20
        self.hand_in("a", "ex")
        self.call("b", "meetings", CUT, address="a")
        self.ask("b", "roster", NOT_AGREED, "an unknown admin", team="other")

    def partial(self):
        self.hand_in("a", "junk")
        self.call("b", "meetings", partial("T"), "partial", address="a")
        self.follow("b", "rc", "ex", "r2", label="partial brings")
        self.follow("a")

    def fallen_witness(self):
        """d has met only t, and then learns that t is revoked."""
        self.call("d", "meetings", COMPLETE, address="t")
        self.ask("d", "trusted", TRUSTED, None, key="B")
        self.hand_in("d", "rt")
        self.ask("d", "trusted", stale("witness_untrusted", witness="T"), "after its witness fell", key="B")
        self.ask("d", "trusted", {**UNTRUSTED, "witness": None}, "no for a revoked key", key="T")
        self.ask("d", "trusted", UNTRUSTED, "no for a cut-off key", key="U")

    def dead_subtree(self):
        """T revoked itself twice. One of those is taken, and so is its revocation of S, but nothing from below T."""
        self.time += 20
        self.hand_in("a", "rt", "rt3", "more junk", "rs")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", "rt", "rs", label="what a dead subtree leaves")
        self.follow("a")
        self.time += 20
        self.hand_in("r", "junk")
        self.call("r", "meetings", CUT, address="b")
        self.follow("b", label="from a peer that does not know")
        self.call("r", "meetings", COMPLETE, address="d")
        self.follow("r", "rt", label="the revocation is all that differs")
        self.follow("d")

    def cut_off_peers(self):
        for _ in range(3):  # so that no full meeting of a's can still be open
            self.time += 20
            self.follow("a")
        self.call("u", "meetings", REFUSED, "a cut-off peer calls", address="a")
        self.follow("u", "rt", label="a cut-off peer gets")
        self.follow("a", label="a cut-off peer brings")
        self.runs["s"] = len(self.events)
        self.note("start", run=self.runs["s"], device=None)
        self.status("s", 3)
        self.free = self.said("room on the spare key's disk", 1 << 30)
        self.call("s", "meetings", REFUSED, "a spare key calls", address="a")
        self.free = 1 << 30
        self.follow("s", "ea", "et", "es", "rt", label="a spare key gets")

    def replays(self):
        self.start("d", *FIRST, "rt")
        for number, device in enumerate("aad"):
            self.call(device, "replay", {"bytes": 1000}, f"replay {number}")
            self.call(device, "reported", {"hosts": ["peer"]}, f"report {number}", {"eavesdropper": "eve"})
        self.ask("d", "trusted", JUST_STARTED, "after a replay", key="B")
        self.follow("d", label="a replay brings")

    def wipe(self):
        """d catches up from a, whose branch it cannot check, until it has met its own sponsor."""
        self.note("fault", device="d", kind="wipe")
        self.note("emptied", device="d")
        self.start("d", "eb", "ed", "ea", "et", "rt", label="after a wipe", caught_up=False)
        self.link("d")
        self.call("d", "meetings", COMPLETE, address="a")
        self.follow("d", "ec", "ex", "r1", "r2", "rc", "rs")
        self.status("d", 11, "status after one witness", confirmed=False)
        self.ask("d", "trusted", UNCONFIRMED, "its witness's branch", key="A")
        self.ask("d", "trusted", TRUSTED, "another branch", key="B")
        self.start("b", *FIRST, "r1", "rc", "ex", "r2", "rt", "rs")
        if self.said("b meets it unconfirmed", False):
            self.note("fault", device="b", kind="wipe")
            self.note("emptied", device="b")
            self.start("b", "eb", "ea", "ec", "et", "rt", "rc", "rs", caught_up=False)
            self.call("b", "meetings", COMPLETE, address="d")
            self.follow("b", "ed", "ex", "r1", "r2")
            self.status("b", 11, "status after meeting no witness", caught_up=False)
            self.ask("b", "trusted", NOT_CAUGHT_UP, "after meeting no witness", key="B")
            return
        self.link("b")
        self.call("d", "meetings", COMPLETE, address="b")
        self.ask("d", "trusted", TRUSTED, "once confirmed", key="A")


class Repair(Witnesses):
    def chapters(self):
        return (self.repair,)

    def repair(self):
        """Damage costs r the enrollment of T. What T signed stays on its disk, and comes back when a peer brings that."""
        kept = self.said("the enrollment is kept", ())
        self.start("d", *FIRST, "rt")
        self.link("d")
        if givers := self.said("it comes just before the damage, from a peer that holds", None):
            self.start("a", *FIRST, *givers)
            self.link("a")
            self.start("r", *FIRST)
            self.call("r", "meetings", CUT, address="a")
            if self.said("a listing shows that it did not come", False):
                self.follow("r")
        else:
            self.start("r", *FIRST, "junk")
        if self.said("a wipe comes first", False):
            self.note("fault", device="r", kind="wipe")
            self.note("emptied", device="r")
        self.note("fault", device="r", kind="delete")
        self.start("r", mended="a file", caught_up=False)
        self.note("examined", device="r")
        self.start("r", *FIRST[:4], *kept, caught_up=False)
        self.call("r", "meetings", CUT, address="d")
        self.follow("r", *["et"] * (not kept), "rt", "junk", label="after a repair")
        self.follow("r", label="later")


class UnseenRepair(Witnesses):
    def chapters(self):
        return (self.repair,)

    def repair(self):
        """The power goes just after a repair that cost b a roster. The next run catches up from r, which never had that."""
        self.start("r", *FIRST, *self.said("the witness has more", ()))
        self.link("r")
        self.start("b", *FIRST, "r1")
        self.note("fault", device="b", kind="truncate")
        self.note("start", run=len(self.events), device="b")
        self.start("b", *FIRST, caught_up=self.said("it owns up to no loss", False))
        self.call("b", "meetings", COMPLETE, "its meeting", address="r")
        self.follow("b")
        self.status("b", len(FIRST))
        if self.said("it mends only after the meeting", False):
            self.status("b", len(FIRST), mended="a file")
        self.note("examined", device="b")
        self.start("b", *FIRST)


class LateRefusal(Witnesses):
    def chapters(self):
        return (self.refusal,)

    def refusal(self):
        """a and u have agreed on everything when a hears that u's sponsor is revoked."""
        self.start("a", *FIRST, *self.said("the witness has more", ()))
        self.link("a")
        self.start("u", *FIRST)
        self.call("u", "meetings", {**REFUSED, "witnessed": True}, "its meeting", address="a")
        self.follow("a", "rt", label="the witness hears")
        self.follow("u", "rt", label="it is told")
        self.ask("u", "trusted", UNTRUSTED, "once it is cut off", key="Z")


class Keeping(Witnesses):
    """What a compaction, an old copy of the store and a snapshot may leave."""

    def chapters(self):
        return self.compaction, self.old_store, self.second_copy, self.snapshot

    def compaction(self):
        self.start("r", *FIRST, "junk")
        self.note("fault", device="r", kind="backup", copy="old")
        self.start("r", *FIRST, "junk", "r1", "nu", "rt", "rt3")
        if self.said("it compacts", True):
            self.call("r", "compaction", {})
        self.call("r", "facts", results("r2", "stored"), "during a compaction", facts=["#r2"])
        self.start("r", *FIRST[:-1], "r1", "ru", "rt", "rt3", "r2", label="after a compaction")

    def old_store(self):
        self.note("fault", device="r", kind="restore", copy="old", store_only=True)
        self.start("r", *FIRST, "junk", "ru", "rt", label="on an old store")

    def second_copy(self):
        """What is in the second copy stays there. No audit follows its damage, and a start is all that it gets before the wipe."""
        for label in "after one wipe", "after two wipes":
            self.note("fault", device="r", kind="wipe")
            self.note("emptied", device="r")
            self.start("r", "ru", "rt", label=label, caught_up=False)
        self.start("r", *FIRST, "ru", "rt", caught_up=False)
        self.note("fault", device="r", kind="second copy")
        for self.free in self.said("room at each start", [1 << 30]):
            self.start("r", *FIRST, "ru", "rt", caught_up=False)
        self.free = 1 << 30
        if self.said("room comes back", False):
            self.call("r", "revocations", revocation("rr", "R", "A"), key="A")
            self.follow("r", "rr")
            self.status("r", 9, caught_up=False)
        self.note("fault", device="r", kind="wipe")
        self.note("emptied", device="r")
        self.start("r", "ru", "rt", label="from a mended second copy", caught_up=False)

    def snapshot(self):
        self.note("emptied", device="b")
        self.start("b", "eb", caught_up=False)
        self.call("b", "snapshots", {"path": "/unsigned"}, path="/unsigned")
        self.note("fault", device="b", kind="restore", copy="unsigned")
        self.start("b", "eb", label="from an unsigned snapshot", caught_up=False)
