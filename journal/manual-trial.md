# A trial of the manual

A tester (a model) who had not read the code followed the README and the manual, at or shortly after 9a26fe5e.
Each of 15 machines was a `systemd-nspawn` container with systemd 252, on an overlay in memory, with the package installed by `apt`.
The controller's, agent's and mirror's units ran as shipped, with their hardening. The network was the manual's, on four userspace bridges.

## What held

| Step | Result |
|---|---|
| Founding seven controllers, 3+2+2 | Worked as written. systemd restarted one that was killed, and it voted again. |
| A service through the firewall's filter | TCP port 443 passed, and port 80 did not. |
| An application's writes | Saved from `cairnctl`, from Python, and from a Go module outside the checkout. |
| Cutting the firewall's link | Traffic stopped, and came back with the link. |
| A mirror, its archive and the console | Worked. Another user with no token got 401. |
| A switch's new key; a backup | Traffic passed before and after the agent's restart. `inspect` read the backup. |
| Losing the site of three | Eight commands for the desk and the signers: `status`, `draft`, two of `show`, two of `sign`, `apply`, `status`. Each new machine took three more. Copying files is not counted. |
| Losing the new site too, and going on with four | Traffic passed without a quorum, and after the recovery. |
| 187 variants of the three network files and `client.toml` | 104 gave the expected result, 72 were refused with a message, and 10 changed the content on purpose. One differed silently: a port's name with decomposed accents is another name, since names compare exactly. |

## Stumbles

All were mended in the pages only. The last column is what the programs could still do better.

| Stumble | The page now | Left in the product |
|---|---|---|
| The Go snippet replaced the service `pay` with one in a VLAN, which stopped the example's traffic. | uses another name | |
| It did not say that the key is a string, and nothing said how to build outside the checkout. | says both | |
| A mirror whose card was not in the plan logged only `started` for 100 s. | says what to look for | The follower logs only a change of freshness, and it starts stale. |
| A reader whose card was not in the plan got `tls: bad certificate` and resets. | names the cause | The error does not. |
| `backup`, in a folder closed to its user, said `open .: permission denied`. | makes a folder first | The error does not name the backup. |
| `--remove-service` takes no list, though `recover draft --remove` does. | gives the whole command | |
| `deploy/build` failed with no network. | says that it needs the module proxy | |
| The package lacks `provision.py`. | says where it is | |

The three in the last column were mended afterwards, as were the package and the words of `service remove`. Two more were left as they are: the console lists services without their owner, and a plan shows operators' keys with no names.

## Not tried

A reboot, a real disk, the router agent's unit, a restore, a bypass (the example has none), `ping`, the tour in Concepts, and the driver reference's Go snippet.
