"""The gateway's console, in a real browser, on a real cluster."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect, sync_playwright

from cluster import LARKSPUR, TIMEOUT, TOOLS, Cluster, clock_moved, run, up, wait_until
from epochwright import Client
from test_jobs import ENDLESS, start_an_endless_job

pytestmark = pytest.mark.slow
expect.set_options(timeout=TIMEOUT * 1000)


@pytest.fixture
def is_old() -> bool:
    return False


@pytest.fixture
def cluster(tmp_path: Path, is_old: bool) -> Iterator[Cluster]:
    if is_old:
        with clock_moved(days=-8), up(LARKSPUR, tmp_path):
            pass
    with up(LARKSPUR, tmp_path) as running:
        yield running


@pytest.fixture
def page(cluster: Cluster) -> Iterator[Page]:
    yield from open_console(cluster)


def open_console(cluster: Cluster) -> Iterator[Page]:
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name a browser in $CHROMIUM"
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=chromium) as browser,
    ):
        page = browser.new_page()
        errors: list[str] = []
        fetched: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("request", lambda request: fetched.append(request.url))
        page.goto(f"{cluster.gateways[0]}/console")
        yield page
        assert not errors
        assert all(url.startswith(cluster.gateways[0]) for url in fetched)


def test_a_stuck_action_can_be_retried_and_given_up(tmp_path: Path) -> None:
    app = tmp_path / "app" / "mail.py"
    app.parent.mkdir()
    app.write_text(
        "from epochwright import *\n"
        "@action\n"
        "async def send(attempt: Attempt) -> None: raise Refused('bounced', '<b>no</b>')\n"
        "class Mail(Entity):\n"
        "    def post(self) -> str: return self.start(send())\n"
    )
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        for page in open_console(cluster):
            stuck, id = page.locator("#stuck-actions"), client.entity("mail", "1").post()
            expect(stuck).to_contain_text(f"send {id}mail/1refused, bounced: <b>no</b>")
            with page.expect_response("**/retry") as retry:
                stuck.get_by_role("button", name="Retry").click()
            assert retry.value.ok
            wait_until(lambda: run("actions", "list", "--stuck", "--dir", cluster.folder).stdout)
            page.on("dialog", lambda dialog: dialog.accept())
            with page.expect_response("**/give-up"):
                stuck.get_by_role("button", name="Give up").click()
            assert run("actions", "list", "--dir", cluster.folder).stdout == ""
            expect(stuck).to_be_empty()


def test_a_job_shows_its_progress_and_can_be_cancelled(tmp_path: Path) -> None:
    app = tmp_path / "app" / "mill.py"
    app.parent.mkdir()
    app.write_text(ENDLESS)
    with up(app, tmp_path / "data") as cluster, Client(cluster.gateways) as client:
        for page in open_console(cluster):
            jobs, mill = page.locator("#jobs"), start_an_endless_job(client)
            expect(jobs).to_contain_text("mill/msack.grindrunning")
            expect(jobs.locator("td").nth(5)).not_to_have_text("0")
            page.on("dialog", lambda dialog: dialog.accept())
            jobs.get_by_role("button", name="Cancel").click()
            expect(jobs).to_be_hidden()
            assert mill.get()[1]["cancelled"]


def test_a_function_can_be_called_and_its_request_looked_up(page: Page) -> None:
    form = page.locator("#call")
    form.get_by_label("Function").select_option("wallet.deposit")
    expect(form.get_by_label("Arguments")).to_have_value('{"amount":0}')
    form.get_by_label("Key").fill("<b>ada/1</b>")
    form.get_by_role("button").click()
    expect(form.locator("output")).to_contain_text("bad_amount")

    form.get_by_label("Arguments").fill('{"amount": 500}')
    form.get_by_role("button").click()
    expect(form.locator("output")).to_contain_text('"balance":500')
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("#lookup output")).to_have_text(form.locator("output").inner_text())


def test_a_sale_shows_its_promoter_and_a_death_is_obvious(cluster: Cluster, page: Page) -> None:
    sale = ["sale", "--dir", str(cluster.folder), "--rate", "1k", "--duration", "60s"]
    with subprocess.Popen([TOOLS, "bench", *sale]) as load:
        try:
            expect(page.get_by_role("status").first).to_have_text("Running on 3 workers")
            expect(page.locator("#hottest td").first).to_contain_text("promoter/")
            expect(page.locator("#functions")).to_contain_text("seat.purchase")
            expect(page.locator("#bars")).to_contain_text("Slowest 1%")
            expect(page.locator("#stages")).to_contain_text("step 1")

            cluster.signal("worker-1", signal.SIGKILL)
            expect(page.locator("#health.bad")).to_contain_text("without worker-1")
            expect(page.locator(".worker.down")).to_contain_text("worker-1")
            expect(page.locator("#recoveries")).to_contain_text("worker-1 left")

            cluster.revive("worker-1")
            expect(page.locator("#health")).to_have_text("Running on 3 workers")
            expect(page.locator(".worker.down")).to_have_count(0)
        finally:
            load.kill()


def test_entities_and_their_timers_can_be_browsed(cluster: Cluster, page: Page) -> None:
    with Client(cluster.gateways) as client:
        for n in range(60):
            client.entity("wallet", f"<b>{n}").deposit(amount=100)
        client.entity("seat", "A").list(price=30, promoter="pat")
        client.entity("hold", "h").place(fan="<b>7", seat="A", seconds=900)
    # It returns once a checkpoint has those calls.
    run("export", LARKSPUR, "--entity", "order", "--dir", cluster.folder).check_returncode()

    form, rows = page.locator("#browse"), page.locator("#entities tr:has(td)")
    form.get_by_label("Entity type").select_option("wallet")
    form.get_by_role("button", name="Show").click()
    expect(rows).to_have_count(50)
    form.get_by_role("button", name="Next page").click()
    expect(rows).to_have_count(10)

    form.get_by_label("How the key matches").select_option("key")
    form.get_by_label("Key or prefix").fill("<b>7")
    form.get_by_role("button", name="Show").click()
    expect(rows).to_have_count(1)
    expect(rows).to_contain_text("<b>7balance: 70")

    form.get_by_label("Entity type").select_option("hold")
    form.get_by_label("Key or prefix").fill("h")
    form.get_by_role("button", name="Show").click()
    expect(rows).to_contain_text("lapse: hold/h.lapse {}")


@pytest.mark.parametrize("is_old", [True])
def test_it_says_what_to_do_while_the_time_stands_still(cluster: Cluster, page: Page) -> None:
    expect(page.locator("#health.bad")).to_have_text("The cluster's time stands still")
    expect(page.get_by_text("run `confirm-time`")).to_be_visible()

    run("confirm-time", "--dir", cluster.folder).check_returncode()
    expect(page.locator("#health")).to_have_text("Running on 3 workers")
    expect(page.locator("#standstill")).to_be_hidden()
