//go:build !linux

package transport

import "time"

func socketState(int) tcpState { return tcpState{} }

func setUserTimeout(int, time.Duration) {}

func limitSegments(int, int) {}
