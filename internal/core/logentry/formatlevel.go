package logentry

// FormatLevel counts the additions to the rows that an earlier release would misapply. Each node publishes its own in the
// topology, and no such row is written until all have reached its level.
const FormatLevel = 5

// ProcessIDFormatLevel adds no row. Its stores send a process ID with each Raft call, which tells them from every earlier release.
const ProcessIDFormatLevel = 4

// IssuanceHoldFormatLevel is the first FormatLevel with KindIssuanceHolds.
const IssuanceHoldFormatLevel = 3

// WildcardFormatLevel is the first FormatLevel whose stores enforce the revocation of a wildcard ID.
const WildcardFormatLevel = 3

// PrefixTimeFormatLevel is the first FormatLevel whose gateways can report the earliest commit time of a prefix revocation.
const PrefixTimeFormatLevel = 2

// AliasFormatLevel is the first FormatLevel with KindAlias.
const AliasFormatLevel = 1
