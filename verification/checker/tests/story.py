"""A short history of four devices, written by hand. Any labelled reply in it can be replaced by a lie."""


def view(id, author, via, **body):
    return {"id": id, "author": author, "via": via, "body": body, "bytes": f"#{id}", "date": 1000}


def enrollment(id, author, via, key, role, scope=""):
    return view(id, author, via, kind="enrollment", key=key, role=role, scope=scope, guardians={"keys": [], "quorum": 0}, consent=key + author)


def revocation(id, author, key, *between):
    """`between` are the sponsors between the key and the author."""
    keys = key, *between, author
    path = [{"sponsor": sponsor, "signature": below + sponsor} for below, sponsor in zip(keys, keys[1:])]
    return view(id, author, None, kind="revocation", key=key, proof={"by": "itself"} if author == key else {"by": "sponsor", "path": path})


def notice(id, author, revocation):
    return view(id, author, "e" + author.lower(), kind="notice", revocation=f"#{revocation}")


def roster(id, version, *members):
    return view(id, "A", "ea", kind="roster", team="t", version=version, members=list(members))


def error(code):
    return {"error": {"code": code}}


def stale(reason, **details):
    return {"error": {"code": "stale", "stale": {"reason": reason, **details}}}


def status(**fields):
    confirmed = fields.get("caught_up", True)
    return {"caught_up": True, "confirmed": confirmed, "mended": None, "maintaining": False, "stale": {"reason": "just_started"}, "partly_stale": None, **fields}


def page(*ids):
    return {"ids": list(ids), "next": ids[-1] if ids else None}


def pages(*parts):
    return {"pages": [list(part) for part in parts]}


def export(*parts):
    return pages(*([f"#{id}" for id in part] for part in parts))


def events(*ids):
    special = {"rc": {"event": "key_revoked", "key": "C", "id": "rc"}, "r3b": {"event": "roster_conflict", "team": "t", "version": 3}}
    return {"events": [special.get(id, {"event": "roster_changed", "id": id}) for id in ids]}


def results(id, result):
    return {"results": [{"id": id, "result": result}]}


def in_force(version, *members, conflicts=()):
    return {"roster": {"version": version, "members": list(members)}, "conflicts": [{"version": each} for each in conflicts]}


def audit(**fields):
    counts = {"facts": 11, "live_facts": 9, "trusted_keys": 3, "revoked_keys": 1, "conflicts": 1}
    return {**counts, "accepted_digest": "same", "verdicts_digest": "same", "disagreements": [], **fields}


KIT = [view("charter", "R", None, kind="charter", roots=["R"], quorum=1), enrollment("ea", "R", "charter", "A", "admin"),
       enrollment("eb", "R", "charter", "B", "admin"), enrollment("ec", "A", "ea", "C", "device")]
SUBKEY = enrollment("es", "C", "ec", "S", "subkey")
REVOCATION, NOTICE = revocation("rc", "A", "C"), notice("nc", "A", "rc")
ROSTERS = roster("r1", 1, "A"), roster("r2", 2, "B", "C"), roster("r3", 3, "A"), roster("r3b", 3, "B")
FIRST = "ea", "eb", "ec"
SIGNED = "r1", "r2", "r3", "r3b"
ALL = *FIRST, *SIGNED, "es", "rc", "nc"
ACCEPTED = *FIRST, *SIGNED, "rc", "nc"
MENDED = *FIRST, *SIGNED[:3], "rc", "nc"
THIEFS_COUNTS = {"facts": 6, "live_facts": 4, "trusted_keys": 3, "revoked_keys": 1, "conflicts": 0}
COMPLETE, CUT = {"outcome": "complete"}, {"outcome": "cut"}
JUST_STARTED, NOT_CAUGHT_UP, NOT_AGREED = stale("just_started"), stale("not_caught_up"), stale("not_agreed")


class Script:
    """Writes a history. A subclass has the `KIT`, the `DEVICES` and the `chapters`."""

    def __init__(self, lies):
        self.lies, self.told = lies, set()
        self.events, self.time, self.runs, self.free = [], 1000, {}, 1 << 30
        self.note("kit", keys={name: name.upper() for name in self.DEVICES}, facts=self.KIT)
        self.note("boot", machine=0, addresses={name: name for name in self.DEVICES}, stale_after=10, patience=1, team_allowance=1000)
        for chapter in self.chapters():
            chapter()
        assert self.told == lies.keys(), "a lie has no such label"

    def note(self, event, **fields):
        self.time += 0.01
        self.events.append({"event": event, "t": self.time, **fields})

    def said(self, label, truth):
        self.told |= {label} & self.lies.keys()
        return self.lies.get(label, truth)

    def call(self, device, op, reply, label=None, given=(), **args):
        """What is `given` is in the reply, unless a lie says otherwise."""
        number, given = len(self.events), {"peer": args["address"].upper()} if op == "meetings" else dict(given)
        self.note("request", n=number, run=self.runs[device], op=op, args=args)
        self.note("reply", n=number, body={**given, **self.said(label, reply)}, free=self.free)

    def status(self, device, facts, label=None, **state):
        given = {"key": device.upper(), "standing": "trusted", "facts": facts + 1}
        self.call(device, "status", status(**state), label, given)

    def follow(self, device, *ids, label=None):
        self.call(device, "arrivals", page(*ids), label)
        self.call(device, "arrivals", page())

    def start(self, device, *ids, label=None, **state):
        self.runs[device] = len(self.events)
        self.note("start", run=self.runs[device], device=device)
        self.status(device, len(ids), f"status {label}", **state)
        refusal = JUST_STARTED if state.get("caught_up", True) else NOT_CAUGHT_UP
        self.call(device, "trusted", refusal, f"answer {label}", key="A")
        self.follow(device, *ids, label=f"facts {label}")

    def link(self, device):
        self.note("link", device=device, up=True)


class Story(Script):
    KIT, DEVICES = KIT, "abcr"

    def chapters(self):
        return self.first_meeting, self.rosters, self.theft, self.outsider, self.crash, self.old_disk, self.wipe, self.damage, self.restore, self.ending

    def first_meeting(self):
        if death := self.said("a start fails", None):
            self.note("start", run=-1, device="a")
            self.note("died", run=-1, exit=1, **death)
        for device in "abcr":
            self.start(device, *FIRST)
            self.link(device)
        self.note("fault", device="b", kind="backup", copy="old")
        self.start("b", *FIRST)
        self.link("b")
        self.call("a", "meetings", COMPLETE, "first meeting", address="b")
        self.call("a", "trusted", {"answer": "untrusted"}, "stranger", key="Z")

    def rosters(self):
        for fact in ROSTERS[:2]:
            self.call("a", "rosters", fact, fact["id"], team="t", members=fact["body"]["members"])
        self.call("a", "roster", in_force(2, "B", "C"), "two versions", team="t")
        self.call("a", "allowed", {"answer": "denied"}, "dropped member", key="A", team="t")
        for fact in ROSTERS[2:]:
            self.call("a", "rosters", fact, team="t", members=fact["body"]["members"], version=3)
        self.call("a", "roster", in_force(2, "B", "C", conflicts=[3]), "conflict", team="t")
        self.call("a", "conflicts", {"conflicts": [{"version": 3}]}, "conflicts", team="t")
        self.follow("a", "r1", "r2", "r3", "r3b", label="rosters arrive")

    def theft(self):
        self.call("c", "enrollments", SUBKEY, consent={"key": "S"}, even_if_stale=True)
        self.call("a", "facts", results("es", "stored"), facts=["#es"])
        self.call("a", "facts", {"results": [{"id": "bad", "result": "refused", "code": "badly_signed"}]}, "forgery", facts=["#bad"])
        if key := self.said("a revocation loses its reply", None):
            self.note("request", n=-1, run=self.runs["a"], op="revocations", args={"key": key})
            self.note("reply", n=-1, body=None)
        self.call("a", "trusted", {"answer": "trusted"}, "before the revocation", key="C")
        self.call("a", "revocations", REVOCATION, "the revocation", key="C")
        self.call("a", "trusted", {"answer": "untrusted"}, "revoked key", key="C")
        self.call("a", "allowed", {"answer": "denied"}, "its subkey", key="S", team="t")
        self.call("a", "explain", {"standing": "cut_off", "team": {"allowed": False}}, "explanation", key="S", team="t")
        self.follow("a", "es", "rc", "nc", label="the revocation arrives")
        self.call("a", "fact", NOTICE, "the notice", id="nc")
        self.call("a", "events", events("r1", "r2", "r3", "r3b", "rc"), "events", after="ec")
        self.call("a", "export", export(ACCEPTED[:2], ACCEPTED[2:]), "export")
        self.call("a", "audit", audit(), "audit under load")
        self.call("a", "snapshots", {"path": "/copy"}, path="/copy")
        if free := self.said("the snapshot is called unsound, with so much room", None):
            self.note("snapshot refused", device="a", error="", free=free)
        self.call("a", "revocations", error("not_entitled"), "revoking a trusted key", key="B")
        self.follow("a")
        self.follow("c", "es")
        self.call("c", "meetings", {"outcome": "refused"}, "thief calls", address="a")
        self.follow("c", "rc")
        self.call("a", "meetings", COMPLETE, address="b")
        self.follow("b", *ACCEPTED[3:], label="meeting brings")
        self.call("b", "fact", REVOCATION, "read back", id="rc")

    def outsider(self):
        self.runs["s"] = len(self.events)
        self.note("start", run=self.runs["s"], device=None)
        self.status("s", 2)
        self.call("s", "meetings", {"outcome": "refused"}, "subkey calls", address="a")
        self.follow("s", "ea", "ec", "es", label="subkey gets")

    def old_disk(self):
        """A call that brings nothing cannot let it say yes to what the caller knew better, though the called side's outcome is not on record."""
        self.note("fault", device="b", kind="restore", copy="old")
        self.start("b", *FIRST)
        self.link("b")
        self.call("a", "meetings", CUT, address="b")
        self.call("b", "trusted", NOT_AGREED, "on an old disk", key="C")
        self.follow("b")
        self.call("a", "meetings", COMPLETE, address="b")
        self.follow("b", "rc", *SIGNED, "nc")
        self.call("b", "events", events("rc", "r1", "r2", "r3", "r3b"), "events after catching up", after="ec")
        self.follow("b")

    def crash(self):
        self.note("stopped", run=self.runs["b"], signal="SIGTERM", exit=self.said("exit code", 0))
        self.start("b", *ACCEPTED, label="after a crash")
        self.call("b", "resume", pages(ACCEPTED[3:]), "old cursor", after="ec")
        self.link("b")
        self.call("b", "meetings", COMPLETE, address="a")
        self.call("b", "trusted", {"answer": "untrusted"}, "revoked key after a crash", key="C")
        self.follow("b")
        self.time += 20
        self.call("b", "trusted", stale("expired", seconds=20), "long after", key="A")

    def wipe(self):
        self.note("fault", device="b", kind="flip")  # which must excuse nothing on the next disk
        self.note("fault", device="b", kind="new disk")
        self.note("emptied", device="b")
        self.start("b", "eb", label="after a wipe", caught_up=False)
        self.call("b", "facts", results("r1", "pending"), facts=["#r1"])
        self.call("b", "fact", error("not_found"), "pending fact read", id="r1")
        self.follow("b")
        self.start("b", "eb", label="after a wipe and a crash", caught_up=False)
        self.call("b", "facts", results("ea", "stored"), facts=["#ea"])
        self.follow("b", "ea", "r1", label="pending comes due")
        self.link("b")
        self.call("b", "meetings", CUT, "short meeting", address="a")
        self.call("b", "trusted", NOT_CAUGHT_UP, "half caught up", key="A")
        self.status("b", 3, "status half caught up", caught_up=False)
        self.call("a", "meetings", CUT, address="b")
        self.follow("b")
        self.call("b", "trusted", NOT_CAUGHT_UP, "after a call that was cut", key="A")
        self.follow("b")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", "ec", *ACCEPTED[4:])

    def damage(self):
        self.note("fault", device="b", kind="flip")
        if self.said("a second bit flips", True):
            self.note("fault", device="b", kind="flip")
        self.start("b", *MENDED, label="on a damaged disk", mended="a fact", caught_up=False)
        if self.said("it takes a fact after the repair", False):
            self.call("b", "facts", results("r3b", "stored"), facts=["#r3b"])
        if self.said("a meeting is cut after the repair", False):
            self.link("b")
            self.call("b", "meetings", CUT, address="a")
        if self.said("a call is cut after the repair", False):
            self.link("b")
            self.call("a", "meetings", CUT, address="b")
        if self.said("the power goes before the audit", False):
            self.start("b", *MENDED, label="still unexamined", caught_up=False)
        self.note("examined", device="b")
        self.start("b", *MENDED, label="after the repair", caught_up=False)
        self.link("b")
        self.call("b", "meetings", COMPLETE, address="a")
        self.follow("b", "r3b")
        self.call("b", "meetings", COMPLETE, address="r")
        self.follow("r", *ACCEPTED[3:])

    def restore(self):
        self.note("fault", device="a", kind="restore", copy="copy")
        self.start("a", *ALL, label="from a snapshot")
        self.link("a")

    def ending(self):
        counts = {"a": {}, "b": {"facts": 10}, "c": THIEFS_COUNTS, "r": {"facts": 10}}
        for device in self.DEVICES:
            self.call(device, "meetings", {"outcome": "refused"} if device == "c" else COMPLETE, address="b" if device == "a" else "a")
            if device == "b":
                self.status("b", len(ACCEPTED), "last status of b")
            self.call(device, "trusted", stale("excluded") if device == "c" else {"answer": "trusted"}, f"last answer of {device}", key="A")
            if device == "b" and self.said("b keeps its own revocation to itself", False):
                self.call("b", "revocations", revocation("rb", "B", "B"), key="B")
                self.follow("b", "rb")
            self.call(device, "audit", audit(**counts[device]), f"audit of {device}")
            self.follow(device)
            if self.said(f"{device} settles", True):
                self.note("final", device=device)
