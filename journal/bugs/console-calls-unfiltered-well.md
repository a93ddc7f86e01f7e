# The console said "All are carrying" behind a firewall with no filter

**Found by** a tester (a model), with `gen demo --services 200`.

**Cause.** Only the Go client worked out which waypoints lack a filter, and `cairnctl status` worded its warnings itself.

**Relatives.** The console also said nothing of contested switches, controllers that are out of touch, or a needed recovery. It drew a route through such a firewall in green, and a switch's card left out full or unsurveyed flows. The API's `Services`, `service list` and the alerts all missed the filter.

**Fix.** `health.Troubles` words the warnings for both `status` and the console. `lookup` says what a waypoint and its filter are, for the servers and the client. `Services` has `unfiltered_waypoints`, and `CairnNoFilter` pages. The field is outside `ServicesInfo`, which controllers of two releases must sign alike.

**What is left.** `service watch` and the console say nothing of a wrong gate, which `audit` and `CairnPlanNotInForce` report, and `service watch` nothing of filters.

**Test.** `internal/mirror/console_warnings_test.go`, which compares the console's warnings with those that `status` prints.
