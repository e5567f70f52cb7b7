"""The messages of the gRPC API, written by generate-stubs."""
