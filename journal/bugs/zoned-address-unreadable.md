# zoned-address-unreadable

**Found by** the reviewer of the code (a model).

**How it showed.** Controllers at `[fe80::1%lo]` reached a quorum, and no reader could reach them.

**Cause.** The URL was made by joining strings, so the zone's `%` was not escaped.

**Fix.** `remote.URL` builds it with net/url, for the client and for `cairnctl credentials`, and so does a mirror's address. The systemd units now
allow netlink, by which Go finds a zone's name. They were not run under systemd.

**Test.** `TestAnAddressWithAZoneIsDialledAsItIsWritten` in internal/net/remote.

**Cost.** The units allow one more family of sockets.
