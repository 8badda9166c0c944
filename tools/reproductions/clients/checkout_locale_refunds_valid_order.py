#!/usr/bin/env python3
"""J8: in an ASCII locale the Java checkout changes the buyer, so a rerun refunds the charge of an order that stays.

The checkout is killed after its purchase. After a backup and a restore it is rerun with LC_ALL=C, as by cron.
The control reruns it with C.UTF-8.
"""
import os

from harness import BASE_PORT, IS_CONTROL, require_condition, run_command, run_scenario


def run_case(environment):
    environment.compile_java(example="checkout")
    cluster = environment.start_cluster()
    cluster.execute_write("/v1/events", event_id="e", sections=[{"name": "floor", "seats": 10}])

    def get_command(locale, *options):
        return ["env", "LC_ALL=" + locale, *environment.get_java_command(
            "io.sunlog.examples.checkout.CheckoutMain", cluster.get_endpoints(), environment.get_path("shop"), "c1", "e", "José", 2, "visa", *options)]

    checkout = environment.start_process(get_command("C.UTF-8", "--step"))
    checkout.send_line("\n" * 4)
    checkout.read_until("purchase o")
    checkout.kill_process()
    cluster.run_cli("backup", environment.get_path("backup"))
    cluster.stop_cluster()
    cluster = environment.start_cluster("--restore", environment.get_path("backup"), name="restored", base_port=BASE_PORT + 30)
    rerun = run_command(*get_command("C.UTF-8" if IS_CONTROL else "C"), check=False)
    require_condition(rerun.returncode == 0 or "character encoding" in rerun.stderr, rerun.stderr)
    print(rerun.stdout, rerun.stderr)
    orders = cluster.send_http("/v1/events/e/orders")["orders"]
    return orders and os.path.exists(environment.get_path("shop/payments/c1.refund")) and f"the charge is refunded, but {orders} exists"


run_scenario(run_case)
