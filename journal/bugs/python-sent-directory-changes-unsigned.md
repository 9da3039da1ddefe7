# The Python client sent a change of the directory unsigned

**Found by** a model, running the field tests with signatures required. `Client.call("/v1/directory", …)` got `signature_required` from any new service.

**Cause.** The client had no item for that path, and sends what it cannot sign without an order.

**Fix.** `python/kedge/orders/changes.py` encodes every change that a caller may ask for. The field tests' rig signs with it too.

**Test.** `field/keys/test_python_changes.py` sends each kind to a real service. With the client of 0.6.0, the first gets `signature_required`.
