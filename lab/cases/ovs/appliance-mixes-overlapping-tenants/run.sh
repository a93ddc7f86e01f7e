#!/bin/bash
# As appliance-relabels-packet, but the two tenants use one prefix, and the appliance changes only the addresses.
BLUE=10.2.0 FAULTS=addresses exec "$(dirname "$0")/../appliance-relabels-packet/run.sh" "$@"
