// Package sold tries what a carrier sells, as its customers and operators meet it. Linux hosts stand on real bridges, each
// with an agent, under a cluster of controllers. The tests need root and Open vSwitch, and are skipped without.
package sold
