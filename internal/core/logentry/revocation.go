package logentry

// Includes reports whether r, the revocation of a name or prefix, is other or follows it in one history. r may be nil.
func (r *RevocationRow) Includes(other *RevocationRow) bool {
	return r.GetSequence() >= other.GetSequence() && (r.GetCommitTime() == 0 || r.GetCommitTime() >= other.GetCommitTime())
}
