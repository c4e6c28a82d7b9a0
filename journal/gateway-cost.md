# A cheaper gateway and load generator
