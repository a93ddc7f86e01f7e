#!/bin/bash
# As appliance-relabels-packet, but the two tenants use one prefix. With blue's addresses and tag, red's packet is the very frame that blue could have sent.
BLUE=10.2.0 exec "$(dirname "$0")/../appliance-relabels-packet/run.sh" "$@"
