#!/usr/bin/env python3
"""A checkout keeps the id of a lost order although a rerun found its replacement, and later refunds that valid sale (J8).

A restore loses the purchase but keeps the hold, and the payment's webhook purchases it again. After the event is
deleted, a rerun refunds the charge. In the control the backup has the purchase. With --no-rerun, no rerun precedes the deletion.
"""
import os
import sys

from harness import BASE_PORT, IS_CONTROL, require_condition, run_scenario

CHECKOUT_CLASS = "io.sunlog.examples.checkout.CheckoutMain"


def run_case(environment):
    environment.compile_java(example="checkout")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="final", sections=[{"name": "floor", "seats": 100}])
    cart = [environment.get_path("shop"), "c1", "final", "ada", 2, "visa"]
    checkout = environment.start_java(CHECKOUT_CLASS, cluster.get_endpoints(), *cart, "--step")
    for step in ["client", "saved client"]:
        checkout.read_until(step, echo=False)
        checkout.send_line()
    hold_id = checkout.read_until("hold")
    checkout.kill_process()

    def run_checkout():
        return environment.start_java(CHECKOUT_CLASS, cluster.get_endpoints(), *cart).read_until("done")

    if IS_CONTROL:
        run_checkout()
    cluster.run_cli("backup", environment.get_path("backup"))
    run_checkout()
    cluster.stop_cluster()
    cluster = environment.start_cluster("--restore", environment.get_path("backup"), name="restored", base_port=BASE_PORT + 50)
    webhook = {"client_id": cluster.send_http("/v1/clients", {})["client_id"], "sequence": 1, "buyer": "ada", "payment_reference": "c1"}
    purchase = cluster.send_http(f"/v1/events/final/holds/{hold_id}/purchase", webhook)
    order_id = purchase["order_id"] if "--no-rerun" in sys.argv and not IS_CONTROL else run_checkout()
    require_condition(order_id.startswith("o"), f"the rerun after the restore returned {order_id}")
    cluster.run_cli("event", "delete", "final", "--force")
    result = run_checkout()
    return os.path.exists(environment.get_path("shop/payments/c1.refund")) and f"valid order {order_id} was refunded as {result!r}"


run_scenario(run_case)
