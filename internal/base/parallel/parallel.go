// Package parallel calls a function for several items at once.
package parallel

import "sync"

// ForEach calls run for every item and waits. The first item uses the calling goroutine.
func ForEach[Item any](items []Item, run func(Item)) {
	if len(items) <= 1 {
		for _, item := range items {
			run(item)
		}
		return
	}
	var group sync.WaitGroup
	for _, item := range items[1:] {
		group.Go(func() { run(item) })
	}
	run(items[0])
	group.Wait()
}
