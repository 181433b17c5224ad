package transport

import (
	"bytes"
	"encoding/json"
	"slices"
)

// AttachmentHolder is a response with one large field, which travels as raw bytes after the JSON of
// the others and a newline. Decoding it as a JSON string would take ten times as long as sending it.
type AttachmentHolder interface {
	GetAttachment() *[]byte
}

var attachmentSeparator = []byte("\n")

func encodeResponse(response any) ([]byte, error) {
	holder, hasAttachment := response.(AttachmentHolder)
	if !hasAttachment {
		return json.Marshal(response)
	}
	attachment := *holder.GetAttachment()
	*holder.GetAttachment() = nil
	encoded, err := json.Marshal(response)
	return slices.Concat(encoded, attachmentSeparator, attachment), err
}

// decodeResponse leaves an attachment aliasing encoded.
func decodeResponse(encoded []byte, response any) error {
	holder, mayHaveAttachment := response.(AttachmentHolder)
	if !mayHaveAttachment {
		return json.Unmarshal(encoded, response)
	}
	encoded, attachment, hasAttachment := bytes.Cut(encoded, attachmentSeparator)
	err := json.Unmarshal(encoded, response)
	if hasAttachment {
		*holder.GetAttachment() = attachment
	}
	return err
}
