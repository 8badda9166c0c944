#!/usr/bin/env python3
"""After a restore, a checkout refunds its charge but leaves its hold, which the payment's webhook then purchases (J8).

The control omits the restore.
"""
import os

from harness import BASE_PORT, IS_CONTROL, run_scenario

CHECKOUT_CLASS = "io.sunlog.examples.checkout.CheckoutMain"


def run_case(environment):
    environment.compile_java(example="checkout")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="final", sections=[{"name": "floor", "seats": 100}])
    cart = [environment.get_path("shop"), "c1", "final", "ada", 2, "visa"]
    checkout = environment.start_java(CHECKOUT_CLASS, cluster.get_endpoints(), *cart, "--step")
    for step in ["client", "saved client", "hold", "saved hold"]:
        value = checkout.read_until(step)
        if step == "hold":
            hold_id = value
        checkout.send_line()
    checkout.read_until("charge approved")
    checkout.kill_process()
    if not IS_CONTROL:
        cluster.run_cli("backup", environment.get_path("backup"))
        cluster.stop_cluster()
        cluster = environment.start_cluster("--restore", environment.get_path("backup"), name="restored",
                                            base_port=BASE_PORT + 50)
    result = environment.start_java(CHECKOUT_CLASS, cluster.get_endpoints(), *cart).read_until("done")
    # The payment provider redelivers the notification of the charge, as the shop was down.
    webhook = {"client_id": cluster.send_http("/v1/clients", {})["client_id"], "sequence": 1,
               "buyer": "ada", "payment_reference": "c1"}
    print("webhook:", cluster.send_http(f"/v1/events/final/holds/{hold_id}/purchase", webhook))
    orders = cluster.send_http("/v1/events/final/orders")["orders"]
    if orders and os.path.exists(environment.get_path("shop/payments/c1.refund")):
        return f"the checkout ended as {result!r} and refunded its charge, but the buyer has {orders}"
    return None


run_scenario(run_case)
