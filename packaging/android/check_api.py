"""Usage: javap -v -p CLASS... | check_api.py current.txt

Fails if the classes use a class or a member that is not in Android's list of its public API. Android's sources also
have hidden members, and a desktop JVM has later ones, so compiling does not show that.
Methods are told apart by their name and number of arguments.
"""

import re
import sys
from collections import defaultdict

# UniFFI looks for it first, and does without on an Android that lacks it.
OPTIONAL = "java.lang.ref.Cleaner"
# Android's build tools rewrite lambdas, so that this is never called.
DESUGARED = "java.lang.invoke.LambdaMetafactory"
# The list leaves out what the compiler adds to an enum.
IMPLIED = {("values", 0), ("valueOf", 1)}


def without(pattern, text):
    """Removes nested matches too."""
    while (shorter := re.sub(pattern, "", text)) != text:
        text = shorter
    return text


def read_api(lines):
    members, parents = defaultdict(set), {}
    for line in lines:
        line = without(r"<[^<>]*>", re.sub(r"@(?!interface)[\w.]+(\([^)]*\))? ", "", line))
        if match := re.match(r"package (\S+)", line):
            package = match[1]
        elif match := re.match(r"  \w.*?(?:class|interface|enum) (\S+)(.*)\{", line):
            name = f"{package}.{match[1]}"
            parents[name] = [*re.findall(r"\w+\.[\w.]+", match[2]), "java.lang.Object"]
            if " enum " in line:
                members[name] |= IMPLIED
        elif match := re.match(r"    (ctor|method) .*?(\w+)\((.*?)\)", line):
            arguments = len(match[3].split(",")) if match[3] else 0
            members[name].add(("<init>" if match[1] == "ctor" else match[2], arguments))
        elif match := re.match(r"    (?:field|enum_constant) .*?(\w+)(?: =|;)", line):
            members[name].add((match[1], None))
    parents["java.lang.Object"] = []
    return members, parents


def references(text):
    for name in re.findall(r"= Class .*// ((?:android|javax?)/\S+)", text):
        yield dotted(name), None
    for name, member, arguments in re.findall(r"ref .*// ((?:android|javax?)/\S+)\.(\S+):(\(\S*\))?", text):
        count = len(re.findall(r"L[^;]+;|[A-Z]", arguments)) if arguments else None
        yield dotted(name), (member.strip('"'), count)


def dotted(name):
    return re.sub(r"[/$]", ".", name)


def main():
    with open(sys.argv[1], encoding="utf-8") as api:
        members, parents = read_api(api)

    def has(name, member):
        return name in parents and (not member or member in members[name] or any(has(p, member) for p in parents[name]))

    used = {reference for reference in references(sys.stdin.read()) if not reference[0].startswith((OPTIONAL, DESUGARED))}
    if missing := [f"{name} {member or ''}" for name, member in used if not has(name, member)]:
        sys.exit("Not in this Android:\n" + "\n".join(sorted(missing)))
    if not used:
        sys.exit("No classes were read.")
    print(f"All {len(used)} classes and members that are used are in this Android's public API.")


main()
