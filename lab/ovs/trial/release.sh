#!/bin/bash
# release.sh FOLDER COMMAND...: runs a command with Debian 13's Open vSwitch, 3.5.0, first on the PATH.
# The first call unpacks it into FOLDER with its own libraries, from the mirror that apt is set to use. Nothing is installed.
set -euo pipefail
suite=${SUITE:-trixie}
folder=$(realpath -m "$1")
shift

unpack() {
	local mirror apt program
	# shellcheck disable=SC2016 # These are apt's variables.
	mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sort -u | sed -n 1p)
	mkdir -p "$folder"/{lists/partial,cache/archives/partial,root,new}
	echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main" > "$folder/sources.list"
	: > "$folder/status"
	apt=(apt-get -qq -o "Dir::Etc::SourceList=$folder/sources.list" -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$folder/lists"
		-o "Dir::State::Status=$folder/status" -o "Dir::Cache=$folder/cache")
	"${apt[@]}" update
	"${apt[@]}" install --download-only --no-install-recommends --yes openvswitch-switch
	for package in "$folder"/cache/archives/*.deb; do dpkg -x "$package" "$folder/root"; done
	local libraries=$folder/root/usr/lib/x86_64-linux-gnu
	for name in ovs-vswitchd ovsdb-server ovsdb-tool ovs-vsctl ovs-ofctl ovs-appctl; do
		program=$(find "$folder/root/usr" -type f -name "$name" -perm -u+x -print -quit)
		printf '#!/bin/sh\nOVS_PKGDATADIR=%q exec %q --library-path %q %q "$@"\n' \
			"$folder/root/usr/share/openvswitch" "$libraries/ld-linux-x86-64.so.2" "$libraries" "$program" > "$folder/new/$name"
	done
	chmod +x "$folder"/new/*
	rm -r "$folder"/{lists,cache}
	mv "$folder/new" "$folder/bin"
}

[ -d "$folder/bin" ] || unpack
PATH=$folder/bin:$PATH exec "$@"
