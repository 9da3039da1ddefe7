"""By what time an order is dated once the ledger has refused this machine's."""

from kedge import new_id
from kedge.orders.dating import LedgerTime, for_orders, has_undated_ids


def date(said, told, own=100):
    word = for_orders(5, [LedgerTime(millis, True) for millis in said], told, own)
    return word and word.millis


def test_no_order_is_dated_beyond_this_clock_and_what_most_keepers_have_reached():
    assert date([900, 900], told=900) is None
    assert date([900, 900, 50], told=900) == 100
    assert date([900, 900, 500, 50, 50], told=900) == 500
    assert date([900, 900, 900], told=700) == 700
    assert date([10, 10, 10], told=40) == 40


def test_ids_count_as_kept_only_on_the_word_of_most_keepers():
    def keeps(*said):
        return for_orders(5, [LedgerTime(0, it) for it in said], 0, 0).keeps_ids

    assert (keeps(True, True, False), keeps(True, True, True, False)) == (False, True)


def test_only_payments_and_cancellations_have_ids_that_could_pay_again():
    def pays(*ids):
        return has_undated_ids("/v1/payments", {"payments": [{"id": it} for it in ids]})

    uetr = "8a562c67-ca16-48ba-b074-65581be6f001"
    assert [pays(new_id(), None), pays(new_id(), "text"), pays(uetr)] == [False, True, True]
    assert has_undated_ids("/v1/payments/text/cancel", {})
    assert not has_undated_ids(f"/v1/payments/{new_id()}/cancel", {})
    assert not has_undated_ids("/v1/directory", {})
