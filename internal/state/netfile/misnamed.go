package netfile

import (
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// setAside matches the names of editors' own files, of backups and of prose.
	setAside = regexp.MustCompile(`^[.~#]|(\.bak|\.md|~)$`)
	// workbook matches those of the spreadsheets that a table may have been saved from.
	workbook = regexp.MustCompile(`\.(xls[xmb]?|f?ods|numbers)$`)
)

// refuseMisnamed reports a file that is surely meant to be the missing table at path, because its name says
// so or it has the columns: a network whose policies were passed over would route round every firewall.
func refuseMisnamed(path string, schema Schema) error {
	for other := range lookalikes(path, schema) {
		return fmt.Errorf("%s would not be read; name it %s, in CSV form, or move it out of the folder", other, filepath.Base(path))
	}
	return nil
}

// readWhole is ReadOptionalTable for a table of which no part may lie in a second file.
func readWhole(path string, schema Schema, visit func(*Row)) error {
	if err := ReadOptionalTable(path, schema, visit); err != nil {
		return err
	}
	for other := range lookalikes(path, schema) {
		if !workbook.MatchString(strings.ToLower(other)) {
			return fmt.Errorf("%s would not be read; put its rows in %s, or move it out of the folder", other, filepath.Base(path))
		}
	}
	return nil
}

// lookalikes yields the other files in a table's folder that have its word in their name, or its columns.
func lookalikes(path string, schema Schema) iter.Seq[string] {
	dir, plural := filepath.Dir(path), strings.TrimSuffix(filepath.Base(path), ".csv")
	singular := strings.TrimSuffix(strings.NewReplacer("ies", "y", "ches", "ch").Replace(plural), "s")
	return func(yield func(string) bool) {
		entries, _ := os.ReadDir(dir) // Reading the file will tell of a bad folder.
		for _, e := range entries {
			lower, other := strings.ToLower(e.Name()), filepath.Join(dir, e.Name())
			if setAside.MatchString(lower) || slices.Contains(folderFiles, e.Name()) {
				continue
			}
			words := strings.FieldsFunc(lower, func(c rune) bool { return !unicode.IsLetter(c) })
			named := slices.Contains(words, plural) || slices.Contains(words, singular)
			// To open a pipe would block.
			if info, err := os.Stat(other); (named || err == nil && info.Mode().IsRegular() && hasColumns(other, schema)) && !yield(other) {
				return
			}
		}
	}
}

// folderFiles are read under their own names.
var folderFiles = []string{SwitchesFile, LinksFile, FlowsFile, PoliciesFile, ServicesFile}

// hasColumns reports whether a file has a header with the schema's required columns.
func hasColumns(path string, schema Schema) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	start, _ := io.ReadAll(io.LimitReader(decoded(f), headerWindow)) // What cannot be read has no header.
	head, _ := findHeader(start, schema)
	return len(head.missing) == 0
}
