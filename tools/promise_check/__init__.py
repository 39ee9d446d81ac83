"""A black-box check of the promises P1 to P6. See docs/testing.md."""
