"""With keepers and `recover_after`, the service recovers by itself."""
