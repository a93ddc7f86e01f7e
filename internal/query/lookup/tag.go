package lookup

import (
	"fmt"
	"time"
)

// Tag words which version an answer is of, and whether it is stale.
func Tag(version uint64, stale bool, age time.Duration) string {
	if stale {
		return fmt.Sprintf("version %d, STALE: %v old, and not known to be the newest", version, age.Truncate(time.Millisecond))
	}
	return fmt.Sprintf("version %d, fresh", version)
}

// Tagged adds the tag to an error that says what a version lacks, since that is an answer too. Nil stays nil.
func Tagged(err error, version uint64, stale bool, age time.Duration) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (%s)", err, Tag(version, stale, age))
}
