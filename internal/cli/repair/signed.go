package repair

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cairn-sdn/cairn/internal/cli/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
)

// ordersSuffix ends the name of the file, beside an operator's key, that lists the orders which the key
// has signed: a line for each, with its cluster, epoch and digest.
const ordersSuffix = ".orders"

// recordSigning notes that the key signs the order, and unless forced refuses a second one for an epoch.
// Any two majorities of the operators share one, so two orders cannot both be completed by mistake.
func recordSigning(keyPath string, order *rescue.Order, force bool) error {
	path := keyPath + ordersSuffix
	text, err := config.ReadFile(path, 1<<20)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	epoch := fmt.Sprintf("%s %d ", order.Roster.Cluster, order.Roster.Epoch)
	entry := epoch + order.Digest().String() + "\n"
	lines := slices.Collect(strings.Lines(string(text)))
	for _, line := range lines {
		if digest, same := strings.CutPrefix(line, epoch); same && line != entry && !force {
			return fmt.Errorf("this key has signed the order %.12s for epoch %d, and two orders would split the cluster; "+
				"pass --force only if every copy of that order is destroyed, and it was never applied", digest, order.Roster.Epoch)
		}
	}
	if slices.Contains(lines, entry) {
		return nil
	}
	if err := config.ReplaceFile(path, append(text, entry...)); err != nil {
		return fmt.Errorf("cannot note the signature beside the key: %w", err)
	}
	return nil
}
