package netns

import "golang.org/x/sys/unix"

// AwaitDeviceLock returns once it has had the kernel's lock on network devices, which a bridge needs too.
func AwaitDeviceLock() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	_, err = unix.IoctlGetEthtoolDrvinfo(socket, "lo")
	return err
}
