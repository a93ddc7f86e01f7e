# pass-all-filter-drops-fragments

**Found by** a tester (a model) who wrote none of the code, at 17bc9f12.

**How it showed.** A filter that passed everything lost the fragmented datagrams of seven protocols.

**Cause.** A first fragment had to show one of eleven listed protocols.

**Fix.** The stage Protocol lists those that it must not show: none, and IPv6's extension headers.

**Test.** The trial "fragments" of `TestFeatures` in lab/ovs/trial, and the case `traffic/pass-all-filter-drops-fragments`.

**Cost.** One more look-up for a first fragment.
