// Package fatal ends the process where a library allows no return.
package fatal

import (
	"fmt"
	"os"
	"time"
)

// writeTimeout bounds the wait for a standard error that nobody reads.
const writeTimeout = time.Second

// Exit writes cause to standard error, and exits with code 1.
func Exit(cause error) {
	time.AfterFunc(writeTimeout, func() { os.Exit(1) })
	_, _ = fmt.Fprintln(os.Stderr, "Error:", cause)
	os.Exit(1)
}
