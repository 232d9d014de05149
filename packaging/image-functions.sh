# shellcheck shell=bash
# Builds root file systems and container images from Debian packages, without installing anything, without root
# and without a container engine. Downloads go to packages/ in the working directory.

# Unpacks packages and all their dependencies into a directory, whatever is installed on this machine.
unpack_with_dependencies() {
    local directory=$1
    shift
    # shellcheck disable=SC2046
    unpack_packages "$directory" $(apt-get --simulate --no-install-recommends -o Dir::State::status=/dev/null \
        -o Dir::Cache::pkgcache= install "$@" | awk '$1 == "Inst" { print $2 }')
}

unpack_packages() {
    local directory=$1
    shift
    mkdir -p packages
    (cd packages && apt-get -qq -o APT::Sandbox::User="$(id -un)" download "$@")
    mkdir -p "$directory"
    # This runs outside packages/, since apt omits the files that are already in the working directory.
    apt-get --print-uris download "$@" | awk '{ print "packages/" $2 }' |
        xargs -P "$(nproc)" -I '{}' dpkg-deb --extract '{}' "$directory"
}

# Writes the directory $1 as the one layer of the image $2 to the file $3, in the format of `docker save`.
# Further arguments are the image's entry point.
write_image_archive() {
    local root=$1 name=$2 output=$3 directory digest entry_point=
    shift 3
    (($# == 0)) || entry_point=$(printf '"%s",' "$@")
    directory=$(mktemp -d "$output.XXXXXX")
    tar -C "$root" --sort=name --owner=0 --group=0 --numeric-owner -cf "$directory/layer.tar" .
    digest=$(sha256sum "$directory/layer.tar" | cut -d' ' -f1)
    cat >"$directory/config.json" <<JSON
{"architecture": "$(dpkg --print-architecture)", "os": "linux",
 "config": {"Env": ["PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"], "Entrypoint": [${entry_point%,}]},
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$digest"]}}
JSON
    echo "[{\"Config\": \"config.json\", \"RepoTags\": [\"$name\"], \"Layers\": [\"layer.tar\"]}]" >"$directory/manifest.json"
    tar -C "$directory" -cf "$output" config.json layer.tar manifest.json
    rm -r "$directory"
}
