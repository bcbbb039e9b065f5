# Sourced by whatever compiles Kotlin. It gives `kotlinc`, and the path `jna`.

# Debian's own Kotlin is 1.3, older than the language that UniFFI writes. JetBrains publishes it on npm too.
kotlin_version=2.4.20
kotlin_home=$target/tools/kotlin-compiler@$kotlin_version
jna=${JNA_JAR:-/usr/share/java/jna.jar}

scripts/require java jna npm
if [[ ! -f $kotlin_home/installed ]]; then
    mkdir -p "$kotlin_home"
    npm install --prefix "$kotlin_home" --ignore-scripts --no-audit --no-fund "kotlin-compiler@$kotlin_version"
    touch "$kotlin_home/installed"
fi

kotlinc() { JAVA_OPTS=-Xmx2g bash "$kotlin_home/node_modules/kotlin-compiler/bin/kotlinc" -nowarn "$@"; }
