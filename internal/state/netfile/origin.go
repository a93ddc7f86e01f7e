package netfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// OriginDir is where an exported folder has an unedited copy of the plan that it was last compared with.
// That tells the operator's edits from what others have changed since.
const OriginDir = ".exported"

// OriginStamp returns the path of the file that has the name and the number of that plan.
func OriginStamp(dir string) string { return filepath.Join(dir, OriginDir, "plan") }

// Disown keeps a folder from passing for an export of any plan. It keeps its age.
func Disown(dir string) error {
	stamp, err := os.ReadFile(OriginStamp(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	_, number, _ := strings.Cut(string(stamp), " ")
	return os.WriteFile(OriginStamp(dir), []byte("none "+number), 0o644)
}
