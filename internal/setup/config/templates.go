package config

import "fmt"

// ControllerText returns a new controller's configuration. The name must be a valid one.
func ControllerText(name string) []byte {
	return fmt.Appendf(nil, `format = %d
name = %q
key = %q
trust = %q
plan = %q
data = %q

# Keep this much of the newest blocks on disk, for mirrors that have been away. Blocks that an
# archive lacks are kept besides, in up to half of the free disk.
# kept_blocks_mib = 512

# Serve metrics and health checks over plain HTTP.
# metrics = "127.0.0.1:7403"

# Listen somewhere other than at this controller's addresses in the plan.
# [listen]
# peer = ":7400"
# switch = ":7401"
# api = ":7402"
`, format, name, KeyFile, TrustFile, GenesisFile, DataFolder)
}

// ClientText returns a new reader's configuration. A mirror can start from it too.
func ClientText() []byte {
	return fmt.Appendf(nil, "format = %d\nkey = %q\ntrust = %q\n", format, KeyFile, TrustFile)
}

// MirrorText returns a new mirror's configuration.
func MirrorText() []byte {
	return fmt.Appendf(ClientText(), `plan = %q

# Where to serve the API, the console and /metrics. Other users need the output of 'cairnctl token'.
listen = %q
# The names that it answers to, beside localhost and IP addresses.
# hosts = ["cairn.example.net"]

# Keep the whole log in the data folder, for link histories and past versions.
archive = false
data = %q

# Send the topology to a BGP-LS peer. Repeat this for each, at the end of the file.
# [[bgp_ls]]
# peer = "192.0.2.7"
# router_id = "192.0.2.1"
# local_as = 65000
`, GenesisFile, DefaultMirrorAddress, ArchiveFolder)
}

// AgentText returns a new agent's configuration. The name must be a valid one.
func AgentText(name string) []byte {
	return fmt.Appendf(ClientText(), `name = %q

# Your Open vSwitch bridge, or in its place the path of its OpenFlow socket.
# bridge = "br0"
# socket = "%s/br0.mgmt"

# On a Linux router, which only reports: the driver, and where to look for neighbours if not on all interfaces.
# driver = "linux"
# interfaces = ["swp*"]

# Serve the counters of ports and services over plain HTTP.
# metrics = "127.0.0.1:7404"

# Report ports and flows, and install no rules.
# report_only = true

# Only where the management network bars UDP. It is slower when a controller restarts.
# tcp_only = true
`, name, bridgeSockets)
}
