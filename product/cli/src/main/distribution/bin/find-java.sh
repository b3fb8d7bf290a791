# shellcheck shell=bash
# Exports JAVA_HOME as the first installation of Java 25 or later that has the program $1 (java or javac), or exits.
find_java() {
  local program=$1 candidate version path_home=
  if candidate=$(command -v "$program"); then
    path_home=$(dirname "$(dirname "$(readlink -f "$candidate")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_home" /usr/lib/jvm/* /opt/java/* "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    [[ -x $candidate/bin/$program && -r $candidate/release ]] || continue
    version=$(<"$candidate/release")
    if [[ $version =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25)); then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<MESSAGE
tierlog: no JDK 25 or later was found in JAVA_HOME (${JAVA_HOME:-unset}), on PATH or under /usr/lib/jvm.
Install one, for example the package openjdk-25-jdk or Eclipse Temurin 25 (https://adoptium.net),
and set JAVA_HOME to its directory.
MESSAGE
  exit 1
}
