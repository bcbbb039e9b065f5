"""The kit: a network and its devices' keys, credentials and first stores. It is made once and copied to every machine."""
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from .recorder import Recorder

SCOPE = "north"
# An admin of this scope counts as a team's, and is the only kind whose allowance a run fills.
SMALL_SCOPE = "north/small"
TEAM_ALLOWANCE_BYTES = 100_000
FOUNDERS_SNAPSHOT = "snapshot"

# Each machine's devices: (part, role, sponsor, guardians). A sponsor of None is a root.
CAST = (
    ("coordinator", "admin", None, ()),
    ("standby", "admin", None, ()),
    ("tablet", "device", "standby", ()),
    ("stolen", "admin", "coordinator", ("standby", "tablet")),
    ("orphan", "device", "stolen", ()),
)
PARTS = [part for part, *_ in CAST]


def device_name(machine, part):
    return f"{machine}-{part}"


def phones(machine):
    """With `--partial`, the sponsor, scope and `keep` of each part that begins with no store. Some of them are whole."""
    teams = [f"{SCOPE}/team-{number}" for number in range(7)]
    return {
        "tablet": ("standby", teams[machine % 4], [*teams, SMALL_SCOPE]),
        # The first does not keep its own scope, so it can sign only revocations.
        "stolen": ("coordinator", *[(SCOPE, teams), (SCOPE, [SCOPE]), (teams[2], teams)][machine % 3]),
        "orphan": ("coordinator", teams[machine % 4], [] if machine % 2 else teams[:4]),
    }


def command(program, folder, *args):
    done = subprocess.run([program, "--json", "--dir", folder, *args], capture_output=True, text=True, check=True)
    return json.loads(done.stdout)


def join(program, folder, invitation, guardians=(), quorum=0):
    options = [word for key in guardians for word in ("--guardian", key)]
    return command(program, folder, "join", invitation, *options, *(["--quorum", str(quorum)] if guardians else []))


def enroll(program, folder, sponsor, role, scope):
    """Makes a device in `folder` below the one in the folder `sponsor`, and returns its key."""
    joined = join(program, folder, command(program, sponsor, "invite")["invitation"])
    enrolled = command(program, sponsor, "enroll", joined["request"], "--role", role, "--scope", scope, "--even-if-stale", "--yes")
    command(program, folder, "accept", enrolled["welcome"])
    return joined["key"]


def copy_key(folder, other):
    """`join` makes a fresh key for each request. A thief gets a second consent out of one by passing it off as unused."""
    other.mkdir(mode=0o700)
    copy = Path(shutil.copy(folder / "secret.key", other))
    # Its last line is the open request, which would make `join` take another key.
    copy.write_text("".join(copy.read_text().partition("-----END OPENSSH PRIVATE KEY-----\n")[:2]))
    (other / "fresh").touch(0o600)
    return other


def prepare(program, machines, kit, is_partial=False):
    kit.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as scratch:
        def run(name, *args):
            return command(program, Path(scratch, name), *args)

        roots = {name: run(name, "key")["key"] for name in ("root0", "root1", "root2")}
        founded = run("root0", "found", "--root", roots["root1"], "--root", roots["root2"], "--quorum", "2")
        for name in ("root1", "root2"):
            run(name, "accept", founded["welcome"])
        facts = run("root0", "get", founded["network"])["facts"]
        run("root0", "snapshot", str(kit / FOUNDERS_SNAPSHOT))
        keys, invitations, keeps = {}, {}, {}
        for machine in range(machines):
            for place, (part, role, sponsor, guardians) in enumerate(CAST):
                name, scope = device_name(machine, part), SCOPE
                if is_partial and part in phones(machine):
                    sponsor, scope, keeps[name] = phones(machine)[part]
                sponsor = device_name(machine, sponsor) if sponsor else f"root{(machine + place) % 3}"
                guardians = [keys[device_name(machine, guardian)] for guardian in guardians]
                joined = join(program, Path(scratch, name), run(sponsor, "invite")["invitation"], guardians, len(guardians))
                enrolled = run(sponsor, "enroll", joined["request"], "--role", role, "--scope", scope, "--even-if-stale", "--yes")
                run(name, "accept", enrolled["welcome"])
                facts.append(enrolled["enrollment"])
                keys[name], invitations[name] = joined["key"], run(name, "invite")["invitation"]
                run(name, "provision", str(kit / FOUNDERS_SNAPSHOT))  # or nobody in the fleet would have caught up
                shutil.copytree(Path(scratch, name, "store"), kit / name / "store", ignore=shutil.ignore_patterns("seal", "sources"))  # or it would count as a backup, or as new
                if name in keeps:
                    shutil.rmtree(kit / name / "store")
                    (kit / name / "fresh").touch(0o600)
                for file in ("secret.key", "credentials"):
                    shutil.copy(Path(scratch, name, file), kit / name)
        run("stranger", "found")
        foreign = run("stranger", "roster", "sign", SCOPE, "--empty", "--even-if-stale")["bytes"]
    description = {"machines": machines, "keys": keys, "invitations": invitations, "facts": facts, "foreign": foreign, "keeps": keeps}
    (kit / "kit.json").write_text(json.dumps(description))


def load(kit, recorder: Recorder):
    description = json.loads((kit / "kit.json").read_text())
    recorder.write("kit", keys=description["keys"], facts=description["facts"], keeps=description["keeps"])
    return description
