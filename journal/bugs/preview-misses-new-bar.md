# A preview does not name the service that a new bar stops

**Found by** a tester (a model) of the fix of [application-takes-transit](application-takes-transit.md), at 77c65aec.

**How it showed.** An application's service with no first port gets all its packets over a link, whose port its grant names. The operators restate the grant without that port. The preview says "no route changes", and `plan apply` takes it.
Then 0 of 20 packets arrive, while `service status` says "carrying" and "protected". That was so in 2 of 2 runs. A new policy into the service's last region did the same, in one run: "services: 1; moved 0, lost 0".

**Control.** If the service names that port, the preview says "STOPPED", and the status gives the cause, in 2 of 2 runs.

**The promise that it breaks.** Previews "name the services that will stop" (CHANGELOG.md). A new grant "binds later writes, and removes no service" (P140). The manual describes the bar, but nothing tells the operators or the application that one has come.

**Class.** wrong. The case belongs in `ovs`.

**Cause.** The preview and the status ask `Terms.Ends`, whose `TakesTransit` is false for a service with no first port. Only `transitBars` in the controllers knows of the bar.

**Fix.** `lawful.BarredPorts` serves the controllers and the desk. A preview lists the services that get a bar at one more port, and `apply` counts that as a harm. The status still says "carrying", as the service does for its switch's other ports.

**Tests.** `TestThePreviewNamesTheServicesThatANewBarCovers` in internal/controller/forwarding, and the case of this name.
