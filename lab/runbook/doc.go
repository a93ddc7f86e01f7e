// Package runbook holds only tests. They follow docs/operating with the built cairn and
// cairnctl programs as real processes, while switches write and a client reads.
package runbook
