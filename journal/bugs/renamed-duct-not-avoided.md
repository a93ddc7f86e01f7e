# An application's service takes a duct that has been renamed

**Found by** a model, as a tester who wrote none of the code.

**How it showed.** The operators renamed a duct. Within seconds all packets of a service that avoided it took its link.

**Cause.** Names were looked up anew in each plan, and one that the plan lacked avoided nothing.

**Fix.** Under rules 5 the plan records each name that it loses, with the pairs of switches that it joined. The name then stands for all links between those, but the ones that lay beside it under other names. So it follows a new duct's name, a cleared column, new ports, and a link that is unwired in one change and wired in a later one.
No path in use is stopped by that, since each link that the name covers was avoided or is new. [Dangling names](../dangling-names.md) has the other options.

**Cost.** Two small records for each link that is unwired, until its ports are wired again. A link that is later planned between the same two switches is avoided too, until the service is put again without the name.

**What is left.** A name that the plan still has means what the plan says. So a port that is wired to another neighbour, or a link that is moved out of a duct which stays, is the operators' word. The preview names the services. Names that went before the finalizing have no record.

**Tests.** `TestWhatAServiceAvoidsIsAvoidedUnderAnotherName` in internal/controller/paths, and the case.
