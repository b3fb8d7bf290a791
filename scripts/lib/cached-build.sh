# Builds a program once for each state of its sources. Source this file with $root set to the repository's root.
#
# Each state has its own immutable directory under .build, compiled from a copy. So a build disturbs neither running
# processes nor Maven in the checkout.

# shellcheck source=product/cli/src/main/distribution/bin/find-java.sh
source "$root/product/cli/src/main/distribution/bin/find-java.sh"

list_sources() {
  find pom.xml .mvn ./*/*/pom.xml "${source_directories[@]}" -type f -print0 | LC_ALL=C sort -z
}

# Deletes the builds that no process uses and that no command has selected for ten minutes.
delete_unused_builds() {
  local command_lines build
  command_lines=$(ps -A -ww -o args) || return 0
  while IFS= read -r build; do
    [[ $command_lines == *"$build/"* ]] || rm -rf "$build"
  done < <(find "$root/.build" -mindepth 1 -maxdepth 1 -type d -name "$build_name-[0-9]*" -mmin +10)
}

run_maven() {
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 -Djansi.noreset=true ${MAVEN_OPTS:-}" mvn -q -B -T 1C -Dmaven.test.skip=true "$@" </dev/null
}

create_build() (
  find_java javac
  if ! command -v mvn >/dev/null; then
    echo "tierlog: Maven (mvn) is not on PATH. Install Maven 3.8 or later." >&2
    exit 1
  fi
  cd "$root"
  mkdir -p .build
  # The lock only avoids duplicate work: the rename below publishes a build atomically.
  if command -v flock >/dev/null; then
    exec 9>.build/lock
    flock 9
  fi
  [[ -d $build_directory ]] && exit
  echo "tierlog: building, because the sources are new or have changed"
  workspace=$(mktemp -d "$root/.build/workspace-XXXXXX")
  trap 'rm -rf "$workspace"' EXIT
  list_sources | tar -c --null -T - -f - | tar -x -C "$workspace" -f -
  if ! (cd "$workspace" && "$build_function" "${build_directory##*/}"); then
    echo "tierlog: the build failed"
    exit 1
  fi
  mv "$workspace/${build_directory##*/}" .build/ || [[ -d $build_directory ]]
  delete_unused_builds
)

# select_build NAME FUNCTION SOURCE_DIRECTORY...: sets $build_directory, and builds it if it does not exist. FUNCTION runs
# in a copy of the sources, and creates the directory that its argument names. The directories are relative to $root.
select_build() {
  local build_name=$1 build_function=$2 source_directories=("${@:3}")
  build_directory=$root/.build/$build_name-$(cd "$root" && list_sources | xargs -0 cksum | cksum | tr ' ' -)
  if [[ -d $build_directory ]]; then
    touch -c "$build_directory" 2>/dev/null || true
  else
    create_build >&2
  fi
}
