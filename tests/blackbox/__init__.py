"""A checker of the promises P1 to P5 that shares no code with the product."""
