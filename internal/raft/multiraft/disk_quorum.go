package multiraft

import "slices"

// maxUnanimousVoterCount is the largest voter set in which a verification asks every voter. For a member, that is what a majority
// without itself comes to. Seals rely on it.
const maxUnanimousVoterCount = 3

// Replies describes who has answered a store that cannot rule out an older disk. See journal/verification-by-majority.md.
type Replies struct {
	StoreID    uint64
	HasReplied func(storeID uint64) bool
	// IsVerified reports whether the replica of a store that has replied was verified then.
	IsVerified func(storeID uint64) bool
	// ShareZone is the hook of the same name in Options.
	ShareZone func(firstID, secondID uint64) bool
}

// CanVerify reports whether the replies bound everything that the store may have promised as a member of any of the voter sets.
func (r Replies) CanVerify(voterSets [][]uint64) bool {
	return !slices.ContainsFunc(voterSets, func(voters []uint64) bool {
		return !r.includeAll(voters) && (len(voters) <= maxUnanimousVoterCount || !r.includeMajority(voters))
	})
}

func (r Replies) hasOtherReplied(storeID uint64) bool {
	return storeID != r.StoreID && r.HasReplied(storeID)
}

func (r Replies) includeAll(voters []uint64) bool {
	return !slices.ContainsFunc(voters, func(storeID uint64) bool { return storeID != r.StoreID && !r.HasReplied(storeID) })
}

// includeMajority requires a majority without the store itself. Every later quorum then has a member that knows the store's new
// incarnation, and so makes a candidate, leader or gateway discard the earlier one's responses.
//
// All disks of a zone may have been restored together. So every earlier quorum must also have a member that has replied, and is
// either verified or in another zone.
func (r Replies) includeMajority(voters []uint64) bool {
	mayHidePromise := func(storeID uint64) bool {
		return !r.hasOtherReplied(storeID) || !r.IsVerified(storeID) && r.ShareZone(storeID, r.StoreID)
	}
	return hasMajority(voters, r.hasOtherReplied) && !hasMajority(voters, mayHidePromise)
}

// excludeLaterIncarnation reports whether every set of voters that can have verified a later incarnation has a member that replied.
func (r Replies) excludeLaterIncarnation(voterSets [][]uint64) bool {
	return slices.ContainsFunc(slices.Concat(voterSets...), r.hasOtherReplied) && !slices.ContainsFunc(voterSets, func(voters []uint64) bool {
		return len(voters) > maxUnanimousVoterCount && countStores(voters, r.hasOtherReplied) < (len(voters)-1)/2
	})
}
