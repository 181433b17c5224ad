# Device reads

## Problem

With tag locks, any number of commands can miss at once. Their reads and the log's `fdatasync` share the device's queue.
