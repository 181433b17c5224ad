package transport

import (
	"bytes"
	"encoding/json"
	"slices"
)

// AttachmentHolder is a request or a response with one large field, which travels as raw bytes after the JSON of
// the others and a newline. Decoding it as a JSON string would take ten times as long as sending it.
type AttachmentHolder interface {
	GetAttachment() *[]byte
}

var attachmentSeparator = []byte("\n")

// EditJSON returns an encoded request or response with the result of edit in place of its JSON, and the same attachment.
func EditJSON(encoded []byte, edit func([]byte) []byte) []byte {
	document, _, _ := bytes.Cut(encoded, attachmentSeparator)
	if edited := edit(document); !bytes.Equal(edited, document) {
		return slices.Concat(edited, encoded[len(document):])
	}
	return encoded
}

func encodeBody(body any) ([]byte, error) {
	holder, hasAttachment := body.(AttachmentHolder)
	if !hasAttachment {
		return json.Marshal(body)
	}
	attachment := *holder.GetAttachment()
	*holder.GetAttachment() = nil
	encoded, err := json.Marshal(body)
	return slices.Concat(encoded, attachmentSeparator, attachment), err
}

// decodeBody leaves an attachment aliasing encoded.
func decodeBody(encoded []byte, body any) error {
	holder, mayHaveAttachment := body.(AttachmentHolder)
	if !mayHaveAttachment {
		return json.Unmarshal(encoded, body)
	}
	encoded, attachment, hasAttachment := bytes.Cut(encoded, attachmentSeparator)
	err := json.Unmarshal(encoded, body)
	if hasAttachment {
		*holder.GetAttachment() = attachment
	}
	return err
}
