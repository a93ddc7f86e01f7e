// Command recordcheck runs real controllers and mirrors under load and faults, records what every party sends and gets, and judges that.
package main

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/client"
)

var (
	bin      = flag.String("bin", "", "the folder of the programs")
	from     = flag.String("from", "", "the folder of the last release's programs, which run until the episode upgrade")
	out      = flag.String("out", "", "a new folder for the run")
	seed     = flag.Uint64("seed", 1, "")
	size     = flag.Int("n", 7, "controllers")
	switches = flag.Int("switches", 40, "")
	rate     = flag.Int("rate", 200, "updates a second")
	length   = flag.Duration("for", 2*time.Minute, "start no episode after this, once each of -faults has been played")
	holdFor  = flag.Duration("hold", 7*time.Second, "the longest time for which faults are left")
	patience = flag.Duration("patience", time.Minute, "for whatever must happen")
	think    = flag.Duration("think", 60*time.Millisecond, "between a client's calls")
	only     = flag.String("faults", "", "episodes to play in turn, such as kill+wipe,loss,split")
	lab      = flag.Bool("lab", false, "run the lab's controller, which can lie and lose power")
	calm     = flag.Bool("calm", false, "change no plan under load")
	timed    = flag.Bool("timed", false, "an even load with no faults but the episodes', to judge promise 4")
	distance = flag.Bool("distance", true, "sites are 10, 20 and 24 ms apart")
	check    = flag.String("check", "", "only judge this record")
	plant    = flag.Bool("plant", false, "with -check, which may then list records with commas: show that each rule catches a planted fault")
	failures = flag.Bool("failures", true, "list the failed reads")
	ballast  = flag.Int("ballast", 0, "actions of 100 bytes in each flow, to bring on checkpoints")
	asides   = flag.Bool("asides", true, "strike switches and mirrors too, and lose packets")
	lulls    = flag.Bool("lulls", false, "stop all writers during half of the episodes")
	starving = flag.Duration("starving", 0, "list the switches that waited this long while others did not")
	chores   = flag.Duration("chores", 0, "run a command that reads, or a backup, this often")
	slow     = flag.Duration("slow", 0, "list the writes that went on for this long after others were saved")
	lenient  = flag.Bool("ignore-restored", false, "leave the mark restored out of all comparisons")

	tenants     = flag.Bool("tenants", true, "give some services ports and VLANs, and prefixes that overlap")
	constraints = flag.Bool("constraints", true, "give some services constraints")
	keepAlive   = flag.Duration("keepalive", 250*time.Millisecond, "between a link's keep-alives, or 0 for none")
	withLines   = flag.Bool("lines", false, "make some services Ethernet lines")
	bandwidth   = flag.Bool("bandwidth", false, "give links capacities, and most services bandwidths")
	history     = flag.Bool("history", false, "in the end, ask the archives for services' histories and for the versions of times")

	agentLog *os.File
)

func main() {
	if flag.Parse(); *check != "" {
		if *plant {
			os.Exit(plantAll(strings.Split(*check, ",")))
		}
		os.Exit(judge(load(*check)).print())
	}
	get(0, privateMounts())
	if rec.KeepAlive, rec.Lines = *keepAlive, *withLines; *timed {
		rec.Rate = *rate
	}
	*bin, *out = get(filepath.Abs(*bin)), get(filepath.Abs(*out))
	if deskRelease.Store(bin); *from != "" {
		*from = get(filepath.Abs(*from))
		deskRelease.Store(from)
	}
	get(0, errors.Join(os.MkdirAll(*out+"/changes", 0o700), os.Chdir(*out)))
	ctlLog, agentLog = get(os.Create("cairnctl.log")), get(os.Create("agents.log"))
	run()
	processes.Range(func(p, _ any) bool { p.(*process).end(syscall.SIGKILL); return true })
	mu.Lock()
	get(0, gob.NewEncoder(get(os.Create("record.gob"))).Encode(rec))
	os.Exit(judge(rec).reached(asked()).print())
}

func load(path string) (r *Record) {
	get(0, gob.NewDecoder(bytes.NewReader(file(path))).Decode(&r))
	return r
}

func run() {
	streams := uint64(0)
	draws := func() *rand.Rand { streams++; return rand.New(rand.NewPCG(*seed, streams)) }
	n := &nemesis{Rand: draws()}
	defer func() {
		if p := recover(); p != nil {
			if _, ok := p.(stuck); !ok {
				debug.PrintStack()
			}
			logf("STUCK: %v", p)
			add(&rec.Stuck, fmt.Sprint(p))
			text, _ := ctl("status")
			fmt.Println(text)
		}
		_ = pprof.Lookup("goroutine").WriteTo(get(os.Create("goroutines.txt")), 1)
		_ = pprof.Lookup("heap").WriteTo(get(os.Create("heap.pprof")), 0)
		processes.Range(func(p, _ any) bool { p.(*process).end(syscall.SIGQUIT); return true }) // Their logs then list their goroutines.
		if n.desk != nil {
			rec.Trust = n.desk.Trust()
		}
	}()
	startNet()
	desk = &host{jobs: make(chan func())}
	go func() {
		runtime.LockOSThread()
		for job := range desk.jobs {
			job()
		}
	}()
	wire(draws(), *switches)
	found()
	n.desk = connect("desk", 0, 1, nil)
	startFleet()
	await("the switches settle", settled)
	await("all vote", n.allVote)

	whole := context.Background()
	go sample(whole)
	var running, operating, writing sync.WaitGroup
	ctx, cancel := context.WithCancel(whole)
	opCtx, stopOperating := context.WithCancel(whole)
	writeCtx, stopWriting := context.WithCancel(whole)
	defer func() { cancel(); stopOperating(); stopWriting() }()
	rng := draws()
	writing.Go(func() { storm(writeCtx, rng) })
	for i, a := range apps {
		for h := range a.holders {
			r, rng := connect(fmt.Sprint(a.name, h), 1, byte(20+2*i+h), nil), draws()
			writing.Go(func() { a.write(writeCtx, r, rng) })
		}
	}
	readers = []*reader{connect("copier", 2, 2, nil), connect("plain", 3, 3, nil), connect("via-m0", 4, 4, mirrors[0]), connect("via-m1", 4, 5, mirrors[1])}
	for _, r := range []*reader{readers[0], readers[1], readers[1], readers[2], readers[3]} {
		rng := draws()
		running.Go(func() { r.run(ctx, rng) })
	}
	for i, r := range []*reader{readers[0], readers[2], readers[3]} {
		rng := draws()
		running.Go(func() { r.watch(ctx, rng, &watchFresh[i]) })
	}
	inspector, inspecting := connect("inspector", 2, 7, nil), draws()
	running.Go(func() { inspector.question(ctx, inspecting) })
	if rng := draws(); !*calm && !*timed {
		operating.Go(func() { operate(opCtx, whole, rng) })
	}
	if rng := draws(); *chores > 0 {
		holder, holding := connect("holder", 3, 6, nil), draws()
		operating.Go(func() { holder.hold(opCtx, holding) })
		operating.Go(func() { clerk(opCtx, rng) })
	}
	time.Sleep(2 * time.Second)
	list := strings.FieldsFunc(*only, func(r rune) bool { return r == ',' })
	for i, t0 := 0, now(); i < len(list) || now() < t0+*length; i++ {
		what := n.draw()
		if len(list) > 0 {
			what = list[i%len(list)]
		}
		n.play(what)
	}
	stopOperating()
	operating.Wait()
	stopWriting()
	writing.Wait()
	logf("the load has ended")
	mu.Lock()
	for i, l := range rec.Links {
		if value(i) == 0 {
			devices[l.Ends[0]].changeLink(i, false)
		}
	}
	mu.Unlock()
	await("the switches settle", settled)
	time.Sleep(8 * time.Second) // The last drains end.
	cancel()
	running.Wait()
	last := func(q *Read) *Read {
		await("the last "+q.Kind, func() error {
			if q.Linearizable, q.Last, q.Err = true, true, ""; n.desk.ask(whole, rng, q).Err != "" {
				return errors.New(q.Err)
			}
			return nil
		})
		return q
	}
	network := last(&Read{Kind: "network"})
	last(&Read{Kind: "all flows"})
	lists := []*Read{last(&Read{Kind: "services", App: apps[0].name}), last(&Read{Kind: "services", App: apps[1].name})}
	for i, r := range readers[2:] {
		t0 := now()
		await("the archive", func() error {
			err := r.readArchive(whole, rng, network.Version, true)
			if err != nil && strings.Contains(err.Error(), " lacks ") && now() > t0+25*time.Second {
				add(&rec.Stuck, fmt.Sprintf("archive %d has a gap: %v", i, err))
				if rec.Complete {
					return nil
				}
				return r.readArchive(whole, rng, network.Version, false)
			}
			rec.Complete = rec.Complete || err == nil
			return err
		})
		if *history {
			await("the past", func() error { return r.readPast(whole, rng, network.Time) })
		}
	}
	await("every service that has a route is carried", func() error {
		if *bandwidth {
			fullest, _, err := n.desk.FullestLinks(whole, 1000, client.Linearizable())
			if rec.Loads = loadsOf(fullest); err != nil {
				return err
			}
		}
		return carried(network, lists)
	})
	await("each status is what the rules do, and no rule outlives its service", func() error {
		return agreed([]*Read{last(&Read{Kind: "services", App: apps[0].name}), last(&Read{Kind: "services", App: apps[1].name})})
	})
	for _, s := range seats {
		s.end(syscall.SIGQUIT)
		s.inspect()
	}
	logf("%d times a switch was relayed", relayed.Load())
}
