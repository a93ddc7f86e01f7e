package move

import (
	"strings"

	"github.com/cairn-sdn/cairn/agent/internal/ovsdb"
)

const (
	// HadIngressKey is in the bridge's external_ids. The operator removes it to give the filter up.
	HadIngressKey = "cairn-had-ingress-filter"
	// IngressKey and the bridge's name make a key in the external_ids of the database's root, which outlives the bridge.
	IngressKey = "cairn-ingress-filter-"
)

// IngressRecord is what the database says of the old pipeline's ingress filter.
type IngressRecord struct {
	Had bool
	// Digest is empty if it is not known.
	Digest string
	// Complete says that both keys are there, for this bridge's row.
	Complete bool
}

// IngressRecordOf tells a row from which the operator has removed the key from a new row under the same name.
func IngressRecordOf(root, bridge ovsdb.Row) IngressRecord {
	id, digest, kept := strings.Cut(root.ExternalIDs[IngressKey+bridge.Name], " ")
	marked, sameRow := bridge.ExternalIDs[HadIngressKey] != "", id == bridge.UUID()
	return IngressRecord{marked || kept && !sameRow, digest, marked && sameRow}
}
