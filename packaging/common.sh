# Sourced by the scripts that build and test the packages. It moves to the top of the repository.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

mkdir -p "${CARGO_TARGET_DIR:-target}/packages"
target=$(cd "${CARGO_TARGET_DIR:-target}" && pwd)
packages=$target/packages
version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
scratch=$(mktemp -d "$target/scratch.XXXXXX")
trap 'rm -rf "$scratch"' EXIT

# A package is optimised, unless a test asks with --debug for the build that it already has.
read_profile() {
    case ${1:-} in
        "") profile=release folder=release release=--release ;;
        --debug) profile=dev folder=debug release= ;;
        *) echo "usage: $0 [--debug]" >&2 && exit 2 ;;
    esac
}

# Prints the code in one language from the guide to the bindings.
example() {
    awk -v fence="\`\`\`$1" '/^```/ { inside = ($0 == fence); next } inside' docs/bindings.md | grep .
}
