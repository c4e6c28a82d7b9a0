# Parked calls
