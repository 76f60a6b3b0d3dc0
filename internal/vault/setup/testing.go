package setup

// Testing must be empty unless the binary has the build tag testhooks.
type Testing struct {
	// ClockFile holds the offsets of the node's clock. Whoever can write it can make history expire.
	ClockFile string `toml:"clock_file,omitempty" config:"path"`
}
