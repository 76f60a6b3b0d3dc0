package statedb

// EstimateShardBytes returns the disk space of the shard's flushed rows and documents. It may read the disk.
func (db *DB) EstimateShardBytes(shard uint32) (uint64, error) {
	span := getShardSpan(shard)
	return db.pebble.EstimateDiskUsage(span.Start, span.End)
}
