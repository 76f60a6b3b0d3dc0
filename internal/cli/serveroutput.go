package cli

import (
	"io"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/tessaly/registry/internal/base/logqueue"
)

// outputFlushTimeout is how long a server's exit waits for the reader of stdout, and for that of stderr.
const outputFlushTimeout = time.Second

// newServerLogger returns a logger that writes to stderr, as JSON lines with --json. From then on no reader of the
// command's output can block or end the process.
func (app *application) newServerLogger(levelName string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, newUsageError("--log-level=%q, expected debug, info, warn or error", levelName)
	}
	queue, options := &logqueue.Writer{Destination: app.stderr}, &slog.HandlerOptions{Level: level}
	logger := slog.New(slog.NewTextHandler(queue, options))
	if app.jsonOutput {
		logger = slog.New(slog.NewJSONHandler(queue, options))
	}
	queue.ReportDropped = func(lineCount int) {
		logger.Error("dropped log lines that stderr did not accept", "line_count", lineCount)
	}
	if app.stderr == os.Stderr {
		// A closed pipe sends SIGPIPE. A closed terminal and log rotation tools send SIGHUP.
		signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
		log.SetOutput(queue)
		grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, queue))
	}
	app.stdout, app.stderr = &logqueue.Writer{Destination: app.stdout}, queue
	return logger, nil
}

// flushServerOutput has no effect unless the command has called newServerLogger.
func (app *application) flushServerOutput() {
	for _, output := range []io.Writer{app.stderr, app.stdout} {
		if queue, isQueue := output.(*logqueue.Writer); isQueue {
			queue.Flush(outputFlushTimeout)
		}
	}
}
