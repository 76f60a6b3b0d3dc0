package logentry

// FormatLevel counts the additions to the rows that an earlier release would misapply. Each node publishes its own in the
// topology, and no such row is written until all have reached its level.
const FormatLevel = 6

// MinPeerFormatLevel is the FormatLevel of the previous release, the only one from which a rolling upgrade can start.
const MinPeerFormatLevel = 5
