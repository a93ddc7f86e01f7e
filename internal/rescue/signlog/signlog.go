// Package signlog lists, in a file beside an operator's key, the epochs that the key has helped to start. It
// outlives the controllers' disks, and keeps a recovery from starting an epoch a second time. Any two
// majorities of the operators share one, so one of those who must sign has the entry.
package signlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cairn-sdn/cairn/internal/rescue"
	"github.com/cairn-sdn/cairn/internal/setup/config"
	"github.com/cairn-sdn/cairn/internal/signed/cert"
	"github.com/cairn-sdn/cairn/internal/signed/ident"
	"github.com/cairn-sdn/cairn/internal/storage/replace"
)

// Suffix ends the file's name. It has a line for each signature: the cluster, the epoch, and the digest that was signed.
// One more word follows for a change of members, and one for each seal by hand that an order rests on. Other words are ignored.
const Suffix = ".orders"

const membersWord, sealPrefix = "members", "seal-"

// entry is a line of the list.
type entry struct {
	epoch  uint64
	digest string
	// words are those after the digest.
	words []string
}

func entryOf(order *rescue.Order) entry {
	e := entry{epoch: order.Roster.Epoch, digest: order.Digest().String()}
	for _, token := range slices.Sorted(maps.Values(order.Seals)) {
		if token != rescue.Running {
			e.words = append(e.words, fmt.Sprintf("%s%.12s", sealPrefix, ident.Sum([]byte(token))))
		}
	}
	return e
}

func (e entry) has(word string) bool { return slices.Contains(e.words, word) }

func (e entry) line(cluster ident.Cluster) string {
	return fmt.Sprintln(cluster, e.epoch, strings.Join(append([]string{e.digest}, e.words...), " "))
}

// earlier returns what else the key has signed for a cluster, newest first.
func earlier(keyPath string, cluster ident.Cluster, signing entry) (entries []entry, _ error) {
	for _, path := range places(keyPath) {
		lines, err := read(path)
		if err != nil {
			return nil, err
		}
		for _, line := range lines {
			words := strings.Fields(line)
			if len(words) < 3 || words[0] != cluster.String() || words[2] == signing.digest {
				continue
			}
			e := entry{digest: words[2], words: words[3:]}
			if e.epoch, err = strconv.ParseUint(words[1], 10, 64); err != nil {
				return nil, fmt.Errorf("%s is damaged: %w", path, err)
			}
			if !slices.ContainsFunc(entries, func(o entry) bool { return o.line(cluster) == e.line(cluster) }) { // Two of the places may be one file.
				entries = append(entries, e)
			}
		}
	}
	slices.Reverse(entries)
	return entries, nil
}

// NoteMembers notes that the key signs a change of the plan that would start the roster's epoch.
// Several may be signed for one epoch, since the cluster commits only one.
func NoteMembers(keyPath string, next *cert.Roster, digest ident.Hash) error {
	return add(keyPath, entry{next.Epoch, digest.String(), []string{membersWord}}.line(next.Cluster))
}

// NoteOrder notes that the key signs a recovery order. Unless forced, it refuses if the key has signed
// anything else that may have started the order's epoch, or a later one.
func NoteOrder(keyPath string, order *rescue.Order, force bool) error {
	rivals, err := Rivals(keyPath, order)
	if err != nil {
		return err
	}
	if len(rivals) > 0 && !force {
		return errors.Join(rivals...)
	}
	if err := checkSeals(keyPath, order); err != nil {
		return err
	}
	return add(keyPath, entryOf(order).line(order.Roster.Cluster))
}

// checkSeals refuses a lossless order that rests on the same seal by hand as another. The seal does not know its order,
// so its controller would enter this one while other survivors run in the first. Only the signers see both.
func checkSeals(keyPath string, order *rescue.Order) error {
	signing := entryOf(order)
	entries, err := earlier(keyPath, order.Roster.Cluster, signing)
	for _, e := range entries {
		if order.Lossless() && e.epoch >= signing.epoch && slices.ContainsFunc(signing.words, e.has) {
			return fmt.Errorf("this key has signed the order %.12s from the same sealed files, and that may be in force elsewhere; if it was applied nowhere, "+
				"run 'cairnctl recover unseal --abandon' on all its survivors and seal them again, or else draft with --accept-loss", e.digest)
		}
	}
	return err
}

// Rivals returns each of the objections that NoteOrder has to an order.
func Rivals(keyPath string, order *rescue.Order) (objections []error, _ error) {
	next := order.Roster
	entries, err := earlier(keyPath, next.Cluster, entryOf(order))
	for _, e := range entries {
		switch {
		case e.epoch < next.Epoch:
		case e.has(membersWord) && e.epoch == next.Epoch && order.Lossless(): // The survivors show that it was never saved.
		case e.has(membersWord):
			objections = append(objections, fmt.Errorf("this key has signed the change of controllers %.12s for epoch %d, which the order knows nothing of, so those who followed it "+
				"could not follow the order; draft again with --trust and a newer trust file, such as a switch's, or pass --force only if that change was never saved", e.digest, e.epoch))
		default:
			objections = append(objections, fmt.Errorf("this key has signed the order %.12s for epoch %d, and two orders would split the cluster; if that one was applied, draft again with "+
				"--trust and a newer trust file, and pass --force only if every copy of it is destroyed, and it was never applied", e.digest, e.epoch))
		}
	}
	return objections, err
}

// places lists the files that may hold a key's entries. The first is beside the key itself, by whatever link it is
// named. The user's own is for keys beside which nothing can be written, such as one on a read-only disk or from a pipe.
// The last is beside the link, where the fourth release kept them.
func places(keyPath string) (paths []string) {
	if key, err := replace.Target(keyPath); err == nil {
		paths = append(paths, key+Suffix)
	}
	if dir, err := os.UserConfigDir(); err == nil {
		paths = append(paths, filepath.Join(dir, "cairn"+Suffix))
	}
	if !slices.Contains(paths, keyPath+Suffix) {
		paths = append(paths, keyPath+Suffix)
	}
	return paths
}

func read(path string) ([]string, error) {
	text, err := config.ReadFile(path, 1<<20)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.Collect(strings.Lines(string(text))), err
}

// add notes an entry in the first place that takes it.
func add(keyPath, entry string) error {
	var failures []error
	for _, path := range places(keyPath) {
		lines, err := read(path)
		if err != nil || slices.Contains(lines, entry) {
			return err
		}
		if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
			err = config.ReplaceFile(path, []byte(strings.Join(lines, "")+entry))
		}
		if err == nil {
			return nil
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("cannot note the signature: %w", errors.Join(failures...))
}
