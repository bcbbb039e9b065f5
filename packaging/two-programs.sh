# Two builds of the program share a network. Each dials the other, takes a revocation from it, and opens its store.
# The arguments are their commands.
set -euo pipefail
ours=$1 theirs=$2
cd "$(mktemp -d)"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$PWD"' EXIT

# Starts a daemon, and sets `address` once it is ready.
serve() {
    mkfifo "$2.ready"
    $1 --dir "$2" --json serve --listen 127.0.0.1:0 >"$2.ready" &
    address=$(head -1 "$2.ready" | grep -o '127\.0\.0\.1:[0-9]*')
}
# A no is exit code 1, and neither an error nor a refusal to answer.
says_no() { "$@" && return 1 || (($? == 1)); }
hq() { $ours --dir hq "$@"; }
admin() { $theirs --dir admin "$@"; }

hq found >/dev/null
hq invite >invitation
admin join invitation --name admin >request
hq enroll request --role admin --scope north --even-if-stale --yes >/dev/null
serve "$ours" hq && hq_address=$address
admin meet "$hq_address"
serve "$theirs" admin && admin_address=$address

for sponsor in hq admin; do
    $sponsor invite >invitation
    $ours --dir "$sponsor-tablet" join invitation --name tablet >request
    $sponsor enroll request --even-if-stale --yes >/dev/null
done
hq_tablet=$($ours --dir hq-tablet key) admin_tablet=$($ours --dir admin-tablet key)
hq meet "$admin_address"
admin check "$hq_tablet"
hq check "$admin_tablet"

hq revoke tablet --yes
admin meet "$hq_address"
says_no admin check "$hq_tablet"
admin revoke tablet --yes
hq meet "$admin_address"
says_no hq check "$admin_tablet"

kill $(jobs -p) && wait
for opened in "$ours --dir admin" "$theirs --dir hq"; do
    [[ $($opened --json export --urgent) == *$hq_tablet* && $($opened --json export --urgent) == *$admin_tablet* ]]
done
