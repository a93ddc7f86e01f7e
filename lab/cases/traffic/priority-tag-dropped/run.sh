#!/bin/bash
# Promise (docs/using/tenants.md): an end with a port takes "that port's untagged packets". By IEEE 802.1Q a priority tag, of VLAN 0, names no VLAN, and its frame is
# classed as an untagged one. Linux does so too. The manual does not say otherwise.
# The tenant red has an IP service on an untagged port, and its host marks frames with an 802.1p priority, as telephones and some network cards do.
# Right: its packets arrive.
# Instead: all are dropped, and the service's status is sound.
# Cause: openflow.InVLAN(0), in Compiler.enter in internal/switches/pipeline/rule.go, matches only a frame with no tag.
# CONTROL=1: the frames have no tag.
export CASES=${CASES:-$(realpath "${2:-.}")/lab/cases}
. "$CASES/ovs/lib.sh" || exit 2; . "$LIB/probe.sh"
network "$WEST $EAST" "w-e:1"; hosts; agents; change --service "$PAY,$ENDS"; carried
probe h-w h-e "tags=$(control || echo 8100a000)"; ctl service status pay
[ "$GOT" -gt 0 ] || bug "none of 20 packets with a priority tag arrived"
right "the packets arrive"
