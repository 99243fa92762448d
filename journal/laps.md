# Laps under the floor
