// Command pause waits for SIGINT or SIGTERM. It is the main process of the pods in which operators run commands,
// because the image has no shell.
package main

import (
	"os"
	"os/signal"
	"syscall"
)

func main() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	<-signals
}
