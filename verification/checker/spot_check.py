"""Tries the documents' smaller promises once each, on real processes. It takes three minutes, two of them for a challenge to expire.

    python3 verification/checker/spot_check.py PROGRAM OLD_PROGRAM

Each line that it prints begins with the promise's number in the promise list. It exits with 1 if one is broken.
"""
import contextlib, http.client, json, os, pty, re, shutil, socket, subprocess, sys, tempfile, time
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(os.environ.get("MEETSYNC_REPOSITORY", Path(__file__).resolve().parents[2]))
PROGRAM, OLD = (Path(path).resolve() for path in sys.argv[1:3])
daemons, results, lines_printed = [], [], set()


def check(what, holds, seen=""):
    results.append(holds)
    print(f"{what}: {'held' if holds else f'BROKEN {seen}'[:300]}", flush=True)


def run(folder, *words, program=PROGRAM):
    done = subprocess.run([program, "--json", "--dir", folder, *words], capture_output=True, text=True, stdin=subprocess.DEVNULL)
    lines_printed.add(done.stdout.count("\n"))
    reply = json.loads(done.stdout)
    return {**reply, "exit": done.returncode, "code": reply.get("error", {}).get("code")}


def serve(folder):
    command = [PROGRAM, "--json", "--dir", folder, "serve", "--listen", "127.0.0.1:0"]
    daemons.append(daemon := subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    daemon.ready = json.loads(daemon.stdout.readline())
    return daemon


def api(folder, method, path, body=None):
    link = http.client.HTTPConnection("meetsync")
    with socket.socket(socket.AF_UNIX) as link.sock:
        link.sock.connect(f"{folder}/api.sock")
        with contextlib.suppress(BrokenPipeError):
            link.request(method, "/v1/" + path, json.dumps(body) if isinstance(body, dict) else body, {"Content-Type": "application/json"})
        response = link.getresponse()
        text = response.read().decode()
    return {**(json.loads(text) if text.startswith("{") else {"text": text}), "status": response.status}


def story(name, text):
    """A document's shell lines, with a terminal that agrees to everything."""
    commands = [line for block in text.split("```sh\n")[1:] for line in block.split("```")[0].splitlines() if line]
    script = "set -e\ntrap 'kill $(jobs -p); wait' EXIT\n"
    for line in commands:
        command, _, quote = line.partition("# says: ")
        if line.endswith("&"):
            script += f"rm -f .ready; {line[:-1]} > .ready & until [ -s .ready ]; do kill -0 $!; sleep 0.1; done\n"
        else:
            script += f"{{ {command}; }} > .said 2>&1 || true; cat .said; grep -qF -- '{quote}' .said\n" if quote else line + "\n"
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"y\n" * 600)
    os.mkdir(name)
    done = subprocess.run(["bash", "-c", script.replace("127.0.0.1:700", "127.77.3.1:700")], cwd=name, stdin=terminal, capture_output=True,
                          text=True, env={**os.environ, "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"})
    check(f"D1 the {len(commands)} lines of the {name} run as written", done.returncode == 0, done.stdout[-100:] + done.stderr[-150:])


def way_back():
    run("old", "found", program=OLD)
    run("old", "roster", "sign", "t", "--empty", "--even-if-stale"), run("old", "export", "facts")
    digest, files = run("old", "audit")["accepted_digest"], lambda: {path: path.read_bytes() for path in Path("old/store").iterdir()}
    before, refusal = files(), run("old", "status", program=OLD)
    check("D33 the earlier release refuses a later store, and leaves it", refusal["exit"] == 2 and "format" in str(refusal) and files() == before, refusal)
    shutil.rmtree("old/store"), run("old", "import", "facts", program=OLD)
    check("D33 an export is the way back", run("old", "audit", program=OLD)["accepted_digest"] == digest)


def main():
    run("hq", "found")
    invitation, keys = run("hq", "invite")["invitation"], {}
    for name in "abc":
        joined, again = (run(name, "join", invitation, "--label", "=cmd\x1b[31m" + name) for _ in range(2))
        refusal = run("hq", "enroll", joined["request"], "--even-if-stale")
        run(name, "accept", run("hq", "enroll", joined["request"], "--even-if-stale", "--yes")["welcome"])
        keys[name] = joined["key"]
    check("D16 join prints the same request again", joined["request"] == again["request"])
    check("D41 with no daemon a device is stale", run("hq", "check", keys["a"])["exit"] == 3)
    hq, a, b = serve("hq"), serve("a"), serve("b")
    for name in "aabb":
        run(name, "meet", hq.ready["listen"])
    run("hq", "roster", "sign", "t", keys["a"], keys["b"]), run("a", "meet", hq.ready["listen"])
    early, late = ({"team": "t", "request": api("b", "POST", "signed-requests", {
        "verifier": keys["a"], "challenge": api("a", "POST", "challenges")["challenge"], "team": "t", "body": "00"})["request"]} for _ in range(2))
    asked = time.monotonic()
    modes = [os.stat(path).st_mode & 0o777 for path in ("a", "a/store", "a/api.sock", "a/secret.key", "a/credentials")]
    check("D43 only the owner can reach the folder", modes == [0o700, 0o700, 0o600, 0o600, 0o600], modes)
    check("D43 a second daemon is refused", serve("a").ready.get("error", {}).get("code") == "in_use")
    check("D41 exit codes", [run("hq", "check", key)["exit"] for key in (keys["a"], "ab" * 32, "nobody")] == [0, 1, 2])
    refusals = [refusal, run("hq", "revoke", keys["c"]), run("hq", "revoke", keys["c"], "--for-later"), run("hq", "compact"),
                run("hq", "roster", "sign", "t", "--empty", "--version", str(2 ** 64 - 1))]
    check("D42 five commands do nothing without --yes", {each["code"] for each in refusals} == {"unconfirmed"}, refusals)
    check("D15 a revocation for later is not stored", run("hq", "revoke", keys["c"], "--for-later", "--yes")["exit"] == run("hq", "check", keys["c"])["exit"] == 0)
    sizes = [len(run("hq", "revoke", keys["c"], "--yes")["revocation"]["bytes"]) // 2, run("hq", "export", "--urgent", "--key", keys["c"], "packet")["bytes"],
             len(run("hq", "datagram", "make", keys["c"])["datagram"]) // 2]
    check("D18 a revocation has 206 bytes, its bundle 226, its datagram 106", sizes == [206, 226, 106], sizes)
    statuses = [api("a", *request)["status"] for request in [
        ("GET", "trusted"), ("GET", "nothing"), ("GET", "facts/" + "0" * 64), ("GET", "arrivals?after=999999999"), ("POST", "facts", b" " * (17 << 20)),
        ("POST", "rosters", {"team": "t", "members": []}), ("POST", "meetings", {"address": "127.0.0.1:1"}), ("POST", "snapshots", {"path": os.path.abspath("hq")})]]
    check("D37 eight errors have their statuses", statuses == [400, 404, 404, 410, 413, 403, 502, 409], statuses)
    unknown = [("GET", "arrivals?x=1"), ("GET", "status?x=1"), ("POST", "revocations", {"key": keys["c"], "dry_run": True}),
               ("POST", "compaction", {"dry_run": True}), ("POST", "rosters?version=9", {"team": "u", "members": [], "even_if_stale": True})]
    taken = [request[:2] for request in unknown if api("hq", *request)["status"] != 400]
    check("D38 an unknown argument is an error", not taken, taken)
    check("D46 metrics name no key or address", not re.search(r"[0-9a-f]{32}|127\.0", api("hq", "GET", "metrics")["text"]))
    lists = b"".join(subprocess.run([PROGRAM, "--dir", "hq", "list", "devices", *how], capture_output=True).stdout for how in ([], ["--csv"]))
    check("D45 a label acts on no terminal or spreadsheet", b"cmd" in lists and b"\x1b" not in lists and b",=cmd" not in lists, lists)
    url = urlsplit(api("hq", "POST", "console", {"for_seconds": 60})["url"])
    (console := http.client.HTTPConnection(url.netloc)).request("GET", "/v1/status")
    check("D47 the console needs its secret", console.getresponse().status == 403)
    api("hq", "POST", "console", {"for_seconds": 0}), time.sleep(1)
    check("D47 the console closes", socket.socket().connect_ex((url.hostname, url.port)) != 0)
    run("hq", "snapshot", "snapshot")
    contents = b"".join(path.read_bytes() for path in Path("snapshot").rglob("*") if path.is_file())
    check("D40 a snapshot has no secret", contents and Path("hq/credentials").read_bytes()[5:37] not in contents and b"OPENSSH" not in contents)
    with contextlib.ExitStack() as held:
        for _ in range(900):
            held.enter_context(socket.socket(socket.AF_UNIX)).connect("b/api.sock")
        check("D37 it answers beside 900 open connections", api("b", "GET", "status")["status"] == 200)
    api("b", "POST", "restart"), time.sleep(3)
    status = api("b", "GET", "status")
    check("D44 a restart keeps the process and the address, and is stale", b.poll() is None and status["listen"] == b.ready["listen"] and status["stale"], status)
    b.terminate()
    check("D44 SIGTERM exits with 0", b.wait() == 0)
    os.chmod("b/secret.key", 0o644)
    check("D43 a key that others can read is refused", run("b", "status")["code"] == "bad_folder")
    way_back()
    check("D41 --json prints one line", lines_printed == {1})

    def switches_at(second):
        time.sleep(max(0, asked + second - time.monotonic()))
        return sum(int(count) for path in Path(f"/proc/{a.pid}/task").glob("*/status") for count in re.findall(r"ctxt_switches:\s+(\d+)", path.read_text()))

    check("D44 an idle daemon does not wake in 40 s", switches_at(70) == switches_at(110))
    check("D35 a challenge is good after 110 s", api("a", "POST", "verifications", early).get("answer") == "allowed")
    switches_at(122)
    check("D35 and has expired after 122 s", api("a", "POST", "verifications", late).get("why") == "expired")
    story("README", (REPOSITORY / "README.md").read_text().split("### The picture, by hand")[1])
    story("guide", (REPOSITORY / "docs/field-guide.md").read_text())


with tempfile.TemporaryDirectory() as home:
    os.chdir(home)
    try:
        main()
    finally:
        for each in daemons:
            each.kill(), each.wait()
sys.exit(not all(results))
