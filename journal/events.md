# Events
