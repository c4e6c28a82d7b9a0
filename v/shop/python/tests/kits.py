"""The test kit, set up to test the runtime itself."""

from epochwright.testing import Kit


def predicting_kit(*entities, workers=3):
    """Its functions run on predicted rows, as on a real cluster."""
    kit = Kit(*entities, workers=workers, compare_processes=False)
    kit._cluster._native.allow_predictions()
    return kit
