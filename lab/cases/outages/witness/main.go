// Witness runs the agents of a ring of switches, an application and some readers against the cluster in a folder, and judges each
// answer against the receipts so far. It prints WRONG for a broken rule, and BACK when a party is served after over two seconds.
// Every line starts with the Unix time. At SIGTERM it prints its counts.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cairn-sdn/cairn/agent"
	"github.com/cairn-sdn/cairn/client"
	"github.com/cairn-sdn/cairn/proto/pb"
)

var (
	every = flag.Duration("every", 200*time.Millisecond, "between one party's calls")

	agents []*agent.Agent
	mu     sync.Mutex
	// receipts has, for each writer, its counter's saved values in rising order.
	receipts = map[string][]receipt{}
	// refused has the application's values that were said to have changed nothing.
	refused = map[uint64]bool{}
	roots   = map[uint64][32]byte{}
	served  = map[string]time.Time{}
	said    = map[string]time.Time{}
	counts  = map[string]int{}
)

type receipt struct {
	value, version uint64
	at             time.Time
}

func say(format string, a ...any) {
	fmt.Printf("%.2f %s\n", float64(time.Now().UnixMilli())/1000, fmt.Sprintf(format, a...))
}

// seldom counts an event, and prints it unless its kind has just been.
func seldom(kind string, detail any) {
	mu.Lock()
	defer mu.Unlock()
	if counts[kind]++; time.Since(said[kind]) > 20*time.Second {
		said[kind] = time.Now()
		say("%s: %.400q", kind, fmt.Sprint(detail))
	}
}

func serve(who string) {
	mu.Lock()
	defer mu.Unlock()
	if last, ok := served[who]; ok && time.Since(last) > 2*time.Second {
		say("BACK %s after %.1f s", who, time.Since(last).Seconds())
	}
	served[who] = time.Now()
	counts["served "+who]++
}

func save(writer string, value, version uint64) {
	serve(writer)
	mu.Lock()
	defer mu.Unlock()
	receipts[writer] = append(receipts[writer], receipt{value, version, time.Now()})
}

// judge takes an answer, which must have all that was saved before owed unless it is stale.
func judge(reader, writer string, value uint64, of client.AsOf, owed time.Time) {
	mu.Lock()
	defer mu.Unlock()
	counts["judged"]++
	if root, ok := roots[of.Version]; ok && root != of.Root {
		say("WRONG %s: two roots of version %d", reader, of.Version)
	}
	if roots[of.Version] = of.Root; writer == "app" && refused[value] {
		say("WRONG %s: refused write %d applied", reader, value)
	}
	if age := time.Since(of.Time); of.Stale && of.Age < age-4*time.Second {
		say("WRONG %s: age %v of a version that is %v old", reader, of.Age, age)
	}
	all := receipts[writer]
	for i := len(all) - 1; i >= 0 && all[i].value > value; i-- {
		if r := all[i]; r.version <= of.Version || !of.Stale && r.at.Before(owed) {
			say("WRONG %s: %s has %d at %+v, and not %+v", reader, writer, value, of, r)
			return
		}
	}
}

type driver struct {
	agent.NopObserver
	number int
	mu     sync.Mutex
	flow   *pb.Flow
}

func (d *driver) name() string { return fmt.Sprint("s", d.number+1) }

func (*driver) Ports() []agent.Port {
	return []agent.Port{{Name: "1", Light: true}, {Name: "2", Light: true}}
}

func (d *driver) Flows() iter.Seq[*pb.Flow] {
	d.mu.Lock()
	defer d.mu.Unlock()
	flow := d.flow
	return func(yield func(*pb.Flow) bool) { _ = flow != nil && yield(flow) }
}

func (d *driver) Send(port string, frame []byte) {
	if port == "1" {
		agents[(d.number+1)%len(agents)].Deliver("2", frame)
	} else {
		agents[(d.number+len(agents)-1)%len(agents)].Deliver("1", frame)
	}
}

func (d *driver) Certified(tag agent.Tag, version uint64) { save(d.name(), uint64(tag), version) }

func (d *driver) Problem(home agent.Controller, err error) {
	if home == 0 {
		seldom("problem of "+d.name(), err)
	}
}

func (d *driver) count() {
	for n := uint64(1); ; n++ {
		time.Sleep(*every)
		d.mu.Lock()
		d.flow = &pb.Flow{
			Priority: 100, Cookie: n, Match: &pb.Match{Prefix: agent.PrefixBytes(netip.MustParsePrefix("10.0.0.0/24"))},
			Actions: []*pb.Action{{Kind: &pb.Action_Output{Output: "1"}}},
		}
		must(0, agents[d.number].SetFlow(d.flow, agent.Tag(n)))
		d.mu.Unlock()
	}
}

func write(app *client.Application) {
	for n := uint64(1); ; n++ {
		time.Sleep(*every)
		began := time.Now()
		saved, err := app.Write(context.Background(), &client.Operation{Put: &client.ServiceSpec{
			Name: "counter", Prefix: fmt.Sprintf("10.1.%d.%d/32", n>>8, n&255),
			From: &client.ServiceEnd{Switch: "s1", Port: "9"}, To: &client.ServiceEnd{Switch: "s2", Port: "9"},
		}})
		switch {
		case err == nil:
			save("app", n, saved.Version)
		case errors.Is(err, client.ErrUnconfirmed):
			seldom("unconfirmed", fmt.Sprint(time.Since(began), err))
		default:
			seldom("refused", err)
			mu.Lock()
			refused[n] = true
			mu.Unlock()
		}
	}
}

func look(c *client.Client, writer string, options ...client.ReadOption) (value uint64, of client.AsOf, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	if writer != "app" {
		flows, of, err := c.Flows(ctx, writer, options...)
		for _, f := range flows {
			value = f.Cookie
		}
		return value, of, err
	}
	list, of, err := c.ListServices(ctx, "shop", options...)
	for _, s := range list {
		a := netip.MustParsePrefix(s.Prefix).Addr().As4()
		value = uint64(a[2])<<8 | uint64(a[3])
	}
	return value, of, err
}

func read(name string, open func() *client.Client, slack time.Duration, options ...client.ReadOption) {
	for c, newest := open(), uint64(0); ; time.Sleep(*every) {
		if name == "new" {
			c.Close()
			time.Sleep(2 * *every)
			c, newest = open(), 0
		}
		writer, began := fmt.Sprint("s", 1+rand.N(len(agents))), time.Now()
		if rand.N(3) == 0 {
			writer = "app"
		}
		value, of, err := look(c, writer, options...)
		if err != nil {
			seldom("failed "+name, err)
			continue
		}
		if judge(name, writer, value, of, began.Add(-slack)); !of.Stale && of.Version < newest || of.Stale && slack == 0 {
			say("WRONG %s: %+v after version %d", name, of, newest)
		}
		if newest = max(newest, of.Version); !of.Stale {
			serve(name)
		} else {
			serve(name + " stale")
		}
	}
}

func watch(name string, from func(context.Context, client.AsOf) iter.Seq2[client.Update, error]) {
	for ; ; time.Sleep(*every) {
		for u, err := range from(context.Background(), client.AsOf{}) {
			if err != nil {
				seldom("ended "+name, err)
				break
			}
			if judge(name, "", 0, u.AsOf, time.Time{}); !u.Stale {
				serve(name)
			}
			for _, d := range u.Differences {
				if d.GetService() == nil {
					say("%s at %d: %.300s", name, u.Version, fmt.Sprint(d))
				}
			}
		}
	}
}

func main() {
	flag.Parse()
	dir := flag.Arg(0)
	file := func(path ...string) []byte { return must(os.ReadFile(filepath.Join(dir, filepath.Join(path...)))) }
	var drivers []*driver
	for i := range must(filepath.Glob(filepath.Join(dir, "switches", "*.key"))) {
		d := &driver{number: i}
		config := agent.Config{
			Key: must(agent.ParseKey(string(file("switches", d.name()+".key")))), Trust: must(agent.ParseTrust(file("trust"))), Driver: d, Observer: d, KeepAlive: time.Second,
		}
		if i%3 == 2 { // These have only TCP.
			config.Dial = func(ctx context.Context, to string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", to)
			}
		}
		drivers, agents = append(drivers, d), append(agents, must(agent.New(config)))
	}
	for i, a := range agents {
		go func() { _ = a.Run(context.Background()) }()
		go drivers[i].count()
	}
	with := func(options ...client.Option) func() *client.Client {
		options = append(options, client.WithAlarm(func(err error) { seldom("ALARM", err) }))
		return func() *client.Client { return must(client.Open(filepath.Join(dir, "client.toml"), options...)) }
	}
	direct, mirrored := with(), with(client.WithMirror("127.0.0.1:7480"))
	go write(must(direct().Application(string(file("shop", "application.key")))))
	go read("plain", direct, 515*time.Millisecond)
	go read("new", direct, 515*time.Millisecond)
	go read("linearizable", direct, 0, client.Linearizable())
	go read("mirrored", mirrored, 515*time.Millisecond)
	go watch("copy", must(direct().Copy(context.Background())).Watch)
	go watch("watch", func(ctx context.Context, after client.AsOf) iter.Seq2[client.Update, error] {
		return mirrored().Watch(ctx, after, false)
	})
	ended, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	<-ended.Done()
	mu.Lock()
	say("counts %v", counts)
}

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
	return v
}
