// Package check tests a drill's history against Cairn's promises.
//
// It is a second opinion, so it shares no logic with the controller. It decodes with the generated
// schemas and the lab's file readers, and has its own code for headers, signatures, certificates,
// the plan, links, flows and routes, each written the plain way. lab/docs/checker.md lists the rules.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/cairn-sdn/cairn/lab/workload"
)

// Option gives Run more than the history to check.
type Option func(*checker)

// WithExports has Run check the controllers' exports, which are the folders in dir.
func WithExports(dir string) Option { return func(c *checker) { c.exportDir = dir } }

// WithWorkload has Run check that the view ends as the workload leaves the network.
func WithWorkload(w *workload.Workload) Option {
	return WithWorkloadFrom(func() *workload.Workload { return w })
}

// WithWorkloadFrom is WithWorkload for one that is still being read. Run asks for it last, and checks
// nothing against it if it is nil.
func WithWorkloadFrom(await func() *workload.Workload) Option {
	return func(c *checker) { c.workload = await }
}

type checker struct {
	exportDir string
	workload  func() *workload.Workload

	findings
	cluster    hash
	founded    int64
	signatures *signatures
	rosters    map[uint64]*roster
	record     *record
	model      *model
	// log holds the block of each version, and at 0 the founding anchor.
	log []*block
	// final holds the blocks of the log, and those that close an epoch.
	final map[hash]*block
}

// Run checks the history in dir. An error means that the history cannot be read; what it shows
// of broken promises is in the report.
func Run(dir string, options ...Option) (*Report, error) {
	c := &checker{final: map[hash]*block{}, rosters: map[uint64]*roster{}}
	for _, option := range slices.Concat([]Option{WithWorkload(nil)}, options) {
		option(c)
	}
	c.signatures = startSignatures(&c.findings)
	err := c.run(dir)
	c.signatures.finish()
	if c.record != nil {
		err = cmp.Or(err, c.record.close())
	}
	if err != nil {
		return nil, err
	}
	return c.report(), nil
}

func (c *checker) run(dir string) (err error) {
	if err := c.found(dir); err != nil {
		return fmt.Errorf("the founding plan: %w", err)
	}
	if c.record, err = load(dir); err != nil {
		return err
	}
	c.admitCounterfeits()
	exports, err := c.listExports()
	if err != nil {
		return err
	}
	c.followEpochs()
	c.buildLog(c.finalClaims())
	c.place(exports)

	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(c.checkOrdering)
	beside.Go(c.checkConvicted)
	beside.Go(c.checkBlame)
	routes := startRoutes(c)
	defer routes.finish()

	copies := c.gatherCopies()
	c.replay(func(version uint64) {
		c.checkCopies(version, copies[c.index(version)])
		routes.at(version)
		var whole sync.WaitGroup
		defer whole.Wait()
		if version == exports.version {
			whole.Go(func() { c.checkWorkload(version) })
			whole.Go(func() { c.checkExports(exports, routes) })
		}
		c.checkRoot(c.index(version))
	})
	beside.Go(c.checkRefusals)
	beside.Go(c.checkWrites)
	beside.Go(c.checkRejections)
	c.checkReads()
	return nil
}
