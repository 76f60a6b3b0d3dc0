// Package vault assembles a vault node: its configuration, the archive, ingest and the operator API.
package vault
