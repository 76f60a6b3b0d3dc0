package logentry

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of the repeated fields of Entry.
const (
	mutationsField  = 6
	operationsField = 7
)

// unmarshalEntry is Entry.UnmarshalVTUnsafe with one allocation for all elements of a repeated field, instead of one for each.
// The generated code still decodes every field.
func unmarshalEntry(data []byte) (*Entry, error) {
	entry := new(Entry)
	mutationCount, operationCount := 0, 0
	for rest := data; len(rest) > 0; {
		number, _, size := consumeField(rest)
		switch {
		case size < 0:
			return entry, entry.UnmarshalVTUnsafe(data)
		case number == mutationsField:
			mutationCount++
		case number == operationsField:
			operationCount++
		}
		rest = rest[size:]
	}
	entry.Mutations, entry.Operations = allocateElements[Mutation](mutationCount), allocateElements[OperationRecord](operationCount)
	for mutations, operations := entry.GetMutations(), entry.GetOperations(); len(data) > 0; {
		var err error
		number, content, size := consumeField(data)
		switch number {
		case mutationsField:
			err, mutations = mutations[0].UnmarshalVTUnsafe(content), mutations[1:]
		case operationsField:
			err, operations = operations[0].UnmarshalVTUnsafe(content), operations[1:]
		default:
			err = entry.UnmarshalVTUnsafe(data[:size])
		}
		if err != nil {
			return nil, err
		}
		data = data[size:]
	}
	return entry, nil
}

// consumeField returns the size of the first field of data, which is negative if that is malformed. number and content are set only
// for a length-delimited field.
func consumeField(data []byte) (number protowire.Number, content []byte, size int) {
	number, wireType, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 {
		return 0, nil, tagSize
	}
	if wireType == protowire.BytesType {
		content, size = protowire.ConsumeBytes(data[tagSize:])
	} else {
		number, size = 0, protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
	}
	if size < 0 {
		return 0, nil, size
	}
	return number, content, tagSize + size
}

// allocateElements returns nil for a count of zero.
func allocateElements[Element any](count int) []*Element {
	if count == 0 {
		return nil
	}
	block, elements := make([]Element, count), make([]*Element, count)
	for index := range block {
		elements[index] = &block[index]
	}
	return elements
}
