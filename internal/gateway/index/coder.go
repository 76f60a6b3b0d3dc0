package index

import (
	"io"
	"unsafe"
)

// coder either writes values as they are in memory, or reads them. One function therefore describes both directions of each
// table's format. After an error it does nothing.
type coder struct {
	// Exactly one of writer and reader is set.
	writer io.Writer
	reader io.Reader
	err    error
}

func (c *coder) isReading() bool { return c.reader != nil }

func (c *coder) codeBytes(data []byte) {
	if c.err != nil {
		return
	}
	if c.isReading() {
		_, c.err = io.ReadFull(c.reader, data)
	} else {
		_, c.err = c.writer.Write(data)
	}
}

// codeLength writes length, or returns the one that it reads. It returns zero after an error.
func (c *coder) codeLength(length int) int {
	if codeValue(c, &length); c.err != nil {
		return 0
	}
	return length
}

func (c *coder) codeString(text *string) {
	data := []byte(*text)
	if codeSlice(c, &data); c.isReading() {
		*text = string(data)
	}
}

// codeValue requires a type without pointers.
func codeValue[Value any](c *coder, value *Value) {
	c.codeBytes(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// codeLengthOf gives a slice that is read its length, with zero elements.
func codeLengthOf[Element any](c *coder, elements *[]Element) {
	if length := c.codeLength(len(*elements)); c.isReading() && length > 0 {
		*elements = make([]Element, length)
	}
}

// codeSlice requires elements without pointers.
func codeSlice[Element any](c *coder, elements *[]Element) {
	codeLengthOf(c, elements)
	c.codeBytes(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(*elements))), len(*elements)*int(unsafe.Sizeof(*new(Element)))))
}

// codeMap reads into a map that exists.
func codeMap[Key comparable, Value any](c *coder, entries map[Key]Value, codeEntry func(*Key, *Value)) {
	length := c.codeLength(len(entries))
	if !c.isReading() {
		for key, value := range entries {
			codeEntry(&key, &value)
		}
		return
	}
	for ; length > 0 && c.err == nil; length-- {
		var key Key
		var value Value
		codeEntry(&key, &value)
		entries[key] = value
	}
}

// codeBlocks takes the blocks that it reads from pool. After an error, blocks still has only allocated ones.
func codeBlocks[Block any](c *coder, blocks *[]*Block, pool *blockPool[Block]) {
	if c.isReading() {
		codeLengthOf(c, blocks)
		pool.allocateAll(*blocks)
	} else {
		c.codeLength(len(*blocks))
	}
	for _, block := range *blocks {
		codeValue(c, block)
	}
}
