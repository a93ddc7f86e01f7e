package wan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
)

// Free ports are sought below those that kernels hand out by themselves.
const lowestPort, highestPort = 2000, 16_000

// FreePorts finds a loopback address with that many free ports in a row. On Linux, where all of
// 127/8 is loopback, each run also gets an address of its own, so that runs cannot collide even
// while a controller is down.
func FreePorts(count int) (host string, first int, err error) {
	if count >= highestPort-lowestPort {
		return "", 0, fmt.Errorf("%d ports are too many for one machine; put more switches in a process", count)
	}
	for range 20 {
		host, first = "127.0.0.1", lowestPort+rand.IntN(highestPort-lowestPort-count)
		if runtime.GOOS == "linux" {
			host = fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
		}
		if err = tryPorts(host, first, count); err == nil {
			return host, first, nil
		}
	}
	return "", 0, errors.Join(fmt.Errorf("found no %d free ports in a row", count), err)
}

func tryPorts(host string, first, count int) error {
	for port := first; port < first+count; port++ {
		l, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
		if err != nil {
			return err
		}
		_ = l.Close()
	}
	return nil
}
