#!/bin/bash
# As appliance-relabels-packet, but the two tenants use one prefix.
BLUE=10.2.0 exec "$(dirname "$0")/../appliance-relabels-packet/run.sh" "$@"
