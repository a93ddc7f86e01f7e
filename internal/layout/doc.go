// Package layout holds only tests, which keep the module's imports pointing one way: what decides
// is pure, switches and readers hold none of a controller's logic, and no deployed program holds
// the lab's lies. They also check the known issues against their tests, and every page's links.
package layout
