# A cheaper commit
