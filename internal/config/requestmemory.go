package config

// ComputeRequestMemory returns what the index and the block cache leave of a process's memory limit of processBytes.
func (n *Node) ComputeRequestMemory(processBytes int64) int64 {
	requestBytes := processBytes - int64(n.ComputeIndexMemoryLimit(processBytes))
	if n.HasRole(RoleStore) {
		requestBytes -= int64(n.Store.BlockCacheSize)
	}
	return requestBytes
}
