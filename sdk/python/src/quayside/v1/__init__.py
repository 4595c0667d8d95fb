"""The API's messages, generated from proto/quayside/v1."""
